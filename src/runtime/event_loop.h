// Drives one Machine with real sockets, clocks and threads.
#pragma once

#include <future>
#include <set>

#include "base/host.h"
#include "runtime/cluster/cluster_file.h"
#include "runtime/hooks.h"
#include "runtime/monitoring/metrics.h"
#include "runtime/security/role.h"

namespace freezeframe {

struct LoopOptions {
  Role role = Role::reader;    // The least that this process needs. Under TLS, picks a certificate.
  std::optional<NodeId> node;  // Set for a node.
  bool disk_in_memory = false;  // Jobs of Lane::log never block.
  Hooks hooks;
  bool must_be_heard = false;  // It is a gateway's, whose silence would cost records.
};

// A process may have many. Nodes are dialled when first sent to; one that the cluster file does
// not list makes the loop read that file again. What is sent in a turn leaves at the turn's end,
// in one system call for each peer.
//
//   auto loop = TRY(EventLoop::create(cluster, {.role = Role::writer}));
//   Core core(loop->network(), loop->now());
//   loop->start(core);
//   loop->post([&] { core.append(...); });
//   loop->stop();  // Before `core` is destroyed.
class EventLoop {
 public:
  enum class Interest { readable, writable };

  // `denied` if the cluster uses TLS and there is no certificate good enough for the role.
  static Result<std::unique_ptr<EventLoop>> create(const ClusterFile& cluster,
                                                   LoopOptions options = {});
  ~EventLoop();

  // Drives the machine until `stop`, on this thread or on a new one. Call one of them, once.
  void run(Machine& machine);
  void start(Machine& machine);

  // ---- On the loop's thread, or before it runs ----

  Network& network();
  Workers& workers();

  // Calls `ready` in each turn in which `fd` is ready or has failed. Replaces any earlier watch of
  // it. Unwatch a descriptor before closing it.
  Result<> watch(int fd, Interest interest, std::function<void()> ready);
  void unwatch(int fd);

  // Calls `due` once, in the first turn at or after `when`.
  void at(Uptime when, std::function<void()> due);

  // In the wait after this turn, input from anyone else need not wake the loop. It is read once
  // this node sends something, or there is a turn for any other reason.
  void sleep_until_heard(NodeId node);

  // For a client: connects to those of these nodes that it has no connection to, one after another,
  // so that its first message to each need not wait for that. A failure is silent.
  void dial_ahead(const std::set<NodeId>& nodes);

  // Any process serves /metrics and /healthz at the address where it listens. A node also takes
  // messages there. Beyond loopback it is `unsafe`, unless the cluster has TLS or says `insecure`.
  void monitor(Monitoring monitoring);
  Result<> listen(const Address& address);

  // Sentences for `status`, about credentials.
  std::vector<std::string> warnings();

  // The process id that the node last gave in a handshake.
  std::optional<int> process_of(NodeId node) const;

  // ---- On any thread ----

  Now now() const;

  // Runs `task` on the loop's thread, followed by a turn. Tasks run in order.
  void post(std::function<void()> task);

  // Posts `task` and waits for its result. The loop must be running, on another thread.
  template <class Task>
  auto call(Task task) {
    auto packaged = std::make_shared<std::packaged_task<decltype(task())()>>(std::move(task));
    auto result = packaged->get_future();
    post([packaged] { (*packaged)(); });
    return result.get();
  }

  // Asks for a turn. It costs no system call if one is already asked for.
  void wake();

  // Ends the loop after the tasks already posted, a last turn and any running jobs. After `start`,
  // and from another thread, it waits for that.
  void stop();

  // On the loop's thread: the file as last read. It is read again soon, for a later call.
  const ClusterFile& reread_cluster();

  // A machine sees a refusal (a wrong cluster, certificate or role) only as silence. Given the
  // timeout that followed, this returns the refusal if there was one, or else `error`.
  Error explain(Error error) const;

 private:
  class State;
  explicit EventLoop(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

}  // namespace freezeframe
