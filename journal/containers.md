# Servers in containers

## The problem

A server wrote two notes in its bundle, and showed only certificates that `bundle` had made. On Kubernetes the bundle is a read-only Secret, and
certificates come from the platform and expire.

## Options

None of the losers was built.

| Question | Options | Choice |
|---|---|---|
| Where the notes go | Teach every user of a bundle a second folder; copy the bundle to a writable one; fill a writable one with links | Links. Nothing else changes, and a copy would miss a renewed certificate. |
| Whose authority | Give `bundle` the operator's signing key; trust their authority beside our own | Trust both. We never hold their key, and `wait` and `recover` keep a certificate of their own. |
| Renewal | Reload every TLS context in place; restart the server process | Restart. It costs one failover every few weeks, and etcd rereads its files by itself. |
| A liveness probe | `/health/live`; none | None. A server rightly stays down while its launcher waits for a quorum, and a restart would only hide the reason. |

## What was run

The suite installs the chart into a real kube-apiserver that enforces the `restricted` standard, and a stand-in for the kubelet runs each pod's command under a
read-only root. For a long time that was all, since the machine had no container engine and we took it that none could run there.

One can, in user, network and mount namespaces of its own, with no cgroup controllers. The manual's commands were then run once by hand:

| Part | What it was |
|---|---|
| The image | Rootless Docker 20.10 built the Dockerfile and pushed it to Debian's registry. The base was made with debootstrap, in place of `debian:12-slim`. It was 899 MB, and 320 MB to pull. |
| The cluster | Kubernetes 1.34.3 with its own scheduler and controllers, four kubelets on containerd 1.6, the bridge plugin, CoreDNS and local volumes |
| What makes a kubelet run there | `KubeletInUserNamespace`, `cgroupsPerQOS: false`, `localStorageCapacityIsolation: false`, and containerd's `disable_cgroup` and `restrict_oom_score_adj`. Docker needs a network namespace that it owns. |

| Step | What happened |
|---|---|
| Install, under `restricted`; again with a certificate of our own | Ready |
| An agent for a Valkey cluster of six, by its Service's name | It flipped the cluster. |
| A rollout under load | It took 135 s, one server every 45 s. |
| Delete a server while another cannot be scheduled | Its hook held it for the 30 s until the other was back. With `--grace-period 1` it went in 4 s. |
| The app's pod through those two | 150,491 recorded, and as many acknowledged |
| Delete a volume; grow to four servers | Both were refilled, and `audit` matched every seal. |
| Uninstall | Every pod was gone within 45 s, so the hooks do not wait for each other. |

The chart needed no change. The manual did: it went from `helm install` straight to `port-forward`, which cannot work until a pod runs. No CPU or memory limit was
enforced, and no CSI driver or kube-proxy ran. The dashboard's queries pass `promtool`, but no Grafana has drawn it.

## A rollout

Kubernetes 1.33 ignores `minReadySeconds` for pods that start together, and restarted the next server 0.1 s after the last was ready.
`OrderedReady` honours it, but no server is ready until all have started, and the field cannot be changed in an upgrade. So the 30 s moved
into the readiness probe, where drains honour it too. Such a rollout also never looks at the pods that it has not reached, so a `preStop`
hook waits while another member is down. The suite tests the hook's command against real servers.

## What is left

The note that a server has had data lives in the pod's memory. So if every volume is deleted, the install starts empty, where one on machines refuses.
