package plan

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// derive makes an independent seed for each list of labels.
func derive(labels ...any) [32]byte { return sha256.Sum256(fmt.Appendf(nil, "%#v", labels)) }

func stream(labels ...any) *rand.Rand { return rand.New(rand.NewChaCha8(derive(labels...))) }

// Draw is a list of rows of low, high and weight.
type Draw [][3]float64

func (d Draw) pick(r *rand.Rand) int {
	row := d[weighted(r, len(d), func(i int) float64 { return d[i][2] })]
	return int(row[0]) + r.IntN(int(row[1]-row[0])+1)
}

func (d Draw) mean() float64 {
	var sum, total float64
	for _, row := range d {
		sum += (row[0] + row[1]) / 2 * row[2]
		total += row[2]
	}
	return sum / total
}

// weighted picks an index below n. Some weight must be positive.
func weighted(r *rand.Rand, n int, weight func(int) float64) int {
	total := 0.0
	for i := range n {
		total += weight(i)
	}
	x, chosen := r.Float64()*total, 0
	for i := 0; i < n && x >= 0; i++ {
		if weight(i) > 0 {
			chosen = i
			x -= weight(i)
		}
	}
	return chosen
}

// zipf weighs rank r by r^-s, over a number of ranks that may change.
type zipf struct {
	s    float64
	sums []float64 // sums[i] is the weight of ranks 1 to i+1
}

func (z *zipf) weight(rank int) float64 { return math.Pow(float64(rank), -z.s) }

func (z *zipf) total(n int) float64 {
	if len(z.sums) == 0 {
		z.sums = append(z.sums, 1)
	}
	for i := len(z.sums); i < n; i++ {
		z.sums = append(z.sums, z.sums[i-1]+z.weight(i+1))
	}
	return z.sums[n-1]
}

// pick returns a rank less one.
func (z *zipf) pick(r *rand.Rand, n int) int {
	x := r.Float64() * z.total(n)
	i, _ := slices.BinarySearch(z.sums[:n], x)
	return min(i, n-1)
}

// Bytes returns the first n bytes of the circle's blob with the given number.
// Blobs are incompressible, and no two have anything in common.
func (c *Circle) Bytes(blob, n int) []byte {
	block, err := aes.NewCipher(c.seed[:16])
	if err != nil {
		panic(err) // the key's length is fixed
	}
	var counter [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(blob))
	data := make([]byte, n)
	cipher.NewCTR(block, counter[:]).XORKeyStream(data, data)
	return data
}
