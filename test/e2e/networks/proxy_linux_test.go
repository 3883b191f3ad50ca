package networks
