// Package weed runs a SeaweedFS of several nodes on loopback, as an S3 bucket for tests.
package weed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"lockbox/internal/base/must"
	"lockbox/internal/base/pace"
	"lockbox/test/proctest"
)

const (
	// Bucket is the only one that a Cluster's keys may use.
	Bucket = "depot"
	// Domain is what follows a bucket's name in a virtual-hosted address. It does not resolve.
	Domain = "s3.invalid"

	identities = `{"identities": [
		{"name": "admin", "credentials": [{"accessKey": "admin", "secretKey": "admin-secret"}], "actions": ["Admin"]},
		{"name": "hub", "credentials": [{"accessKey": "hub", "secretKey": "hub-secret"}], "actions": ["Read:depot", "Write:depot", "List:depot"]}]}`
	region   = "us-east-1"
	patience = 5 * time.Minute
)

// A Cluster is a master, three volume servers of which two hold each object, and a gateway.
type Cluster struct {
	Env     map[string]string // AWS's variables
	Gateway *os.Process

	t       proctest.T
	dir, ip string
}

// Start returns once the bucket takes writes. The cluster ends with the test.
func Start(t testing.TB) *Cluster {
	if _, err := exec.LookPath("weed"); err != nil {
		t.Skip(err)
	}
	return StartIn(t, t.TempDir())
}

// StartIn is Start for a program that is no test, with the cluster's files in dir.
func StartIn(t proctest.T, dir string) *Cluster {
	// An address of its own leaves all the usual ports free.
	c := &Cluster{t: t, dir: dir, ip: fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(250), 1+rand.IntN(250))}
	c.Env = map[string]string{
		"AWS_ENDPOINT_URL": "http://" + c.ip + ":8333", "AWS_ENDPOINT_URL_S3": "", "AWS_REGION": region,
		"AWS_ACCESS_KEY_ID": "hub", "AWS_SECRET_ACCESS_KEY": "hub-secret", "AWS_SESSION_TOKEN": "",
	}
	c.check(os.WriteFile(filepath.Join(c.dir, "identities.json"), []byte(identities), 0o600))
	master := "-master=" + c.ip + ":9333"
	c.node("master", "master", "-mdir=.", "-peers=none", "-telemetry=false", "-defaultReplication=001", "-volumeSizeLimitMB=256")
	for i := range 3 {
		c.node(fmt.Sprint("volume", i), "volume", master, fmt.Sprint("-port=", 9340+i), "-dir=.", "-max=20", "-minFreeSpace=100MiB")
	}
	c.Gateway = c.node("filer", "filer", master, "-port=9350", "-defaultStoreDir=.", "-localSocket=filer.sock",
		"-s3", "-s3.config=../identities.json", "-s3.port.iceberg=0", "-s3.domainName="+Domain, "-s3.localSocket=s3.sock")
	c.awaitBucket()
	return c
}

func (c *Cluster) check(err error) {
	if c.t.Helper(); err != nil {
		c.t.Fatalf("%v", err)
	}
}

func (c *Cluster) node(name string, args ...string) *os.Process {
	cmd := exec.Command("weed", append(args, "-ip="+c.ip, "-ip.bind="+c.ip)...)
	cmd.Dir = filepath.Join(c.dir, name)
	cmd.Env = []string{"HOME=" + cmd.Dir, "TMPDIR=" + cmd.Dir, "GOMAXPROCS=2"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var log strings.Builder
	cmd.Stderr = &log
	c.check(os.Mkdir(cmd.Dir, 0o700))
	c.check(cmd.Start())
	c.t.Cleanup(func() {
		_ = cmd.Process.Kill() // It may have ended.
		if _ = cmd.Wait(); c.t.Failed() {
			c.t.Logf("%s logged:\n%s", name, log.String()[max(0, log.Len()-1000):])
		}
	})
	return cmd.Process
}

func (c *Cluster) awaitBucket() {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	admin := must.Get(minio.New(c.ip+":8333", &minio.Options{Creds: credentials.NewStaticV4("admin", "admin-secret", ""), Region: region, MaxRetries: 1}))
	for {
		_ = admin.MakeBucket(ctx, Bucket, minio.MakeBucketOptions{}) // It may be there from the last try.
		_, err := admin.PutObject(ctx, Bucket, "ready", strings.NewReader(strings.Repeat("x", 1<<16)), 1<<16, minio.PutObjectOptions{})
		if err == nil || !pace.Sleep(ctx, 100*time.Millisecond) {
			c.check(err)
			return
		}
	}
}
