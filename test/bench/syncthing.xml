<configuration version="37">
  <folder id="bench" path="{{html .Self.Folder}}" type="sendreceive" rescanIntervalS="0" fsWatcherEnabled="false">
    {{- range .All}}
    <device id="{{.ID}}"/>
    {{- end}}
    <copiers>64</copiers>
    <hashers>16</hashers>
    <maxConcurrentWrites>64</maxConcurrentWrites>
    <order>alphabetic</order>
    <caseSensitiveFS>true</caseSensitiveFS>
    <pullerDelayS>0</pullerDelayS>
    <scanProgressIntervalS>-1</scanProgressIntervalS>
    <disableFsync>false</disableFsync>
  </folder>
  {{- range .All}}
  <device id="{{.ID}}" compression="never"><address>{{.Addr}}</address></device>
  {{- end}}
  <gui enabled="true" tls="false">
    <address>{{html .Self.Socket}}</address>
    <apikey>bench</apikey>
  </gui>
  <options>
    <listenAddress>{{.Self.Addr}}</listenAddress>
    <globalAnnounceEnabled>false</globalAnnounceEnabled>
    <localAnnounceEnabled>false</localAnnounceEnabled>
    <relaysEnabled>false</relaysEnabled>
    <natEnabled>false</natEnabled>
    <stunKeepaliveStartS>0</stunKeepaliveStartS>
    <urAccepted>-1</urAccepted>
    <crashReportingEnabled>false</crashReportingEnabled>
    <autoUpgradeIntervalH>0</autoUpgradeIntervalH>
    <startBrowser>false</startBrowser>
    <setLowPriority>false</setLowPriority>
    <reconnectionIntervalS>5</reconnectionIntervalS>
  </options>
</configuration>
