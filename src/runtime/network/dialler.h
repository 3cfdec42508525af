// Makes a TCP connection to one node, as soon as it can be reached.
#pragma once

#include <future>

#include "runtime/network/endpoint.h"

namespace freezeframe::runtime {

// Under a tenth of a stream's default grace, so that an outage ends well before a stream does.
constexpr Duration redial_every = 40ms;

// The kernel repeats a lost SYN only after a second, yet a short timeout would never reach a
// distant node. So the first attempt is kept, and a fresh one runs beside it every `redial_every`.
// Each attempt takes the next of the host's addresses, beginning with the last that worked.
//
// A network that is only full looks like one that is cut, and a fresh attempt on each of a
// process's hundreds of links would keep it full. So those that no stream waits for share a few
// attempts.
class Dialler {
 public:
  using Done = std::function<void(Result<Descriptor>)>;

  // It must last as long as the endpoint's poller is in use.
  Dialler(Endpoint& endpoint, NodeId node, Done done)
      : endpoint_(endpoint), node_(node), done_(std::move(done)) {}

  // Calls `done` once, in a later turn, unless cancelled. Does nothing if already under way.
  void start();
  void cancel();

  // A stream or a group is waiting for this node, so the next attempt is not put off.
  void hurry() { hurried_ = true; }

  // What answered was not the node, so begin with its next address.
  void distrust_address() { ++preferred_; }

  // The one that it dials, as the cluster file has it.
  const std::string& address() const { return address_; }

 private:
  void attempt_at(Uptime when);
  void attempt();
  void connect_to_next(Descriptor& socket);
  void on_refused(Descriptor& socket, const Error& why);
  void find_addresses();
  void await_look_up(Duration pause);
  void finish(Result<Descriptor> result);

  Endpoint& endpoint_;
  NodeId node_;
  Done done_;
  bool under_way_ = false;
  bool hurried_ = false;
  std::uint64_t round_ = 0;  // Timers of earlier rounds do nothing.
  Uptime deadline_;
  Uptime last_attempt_ = long_ago;
  Descriptor first_;
  Descriptor latest_;
  std::string address_;
  std::vector<SocketAddress> addresses_;
  std::size_t preferred_ = 0;
  std::size_t tried_ = 0;    // In this round.
  std::size_t refused_ = 0;  // Of those.
  std::future<Result<std::vector<SocketAddress>>> look_up_;
  Uptime next_look_up_ = long_ago;
};

}  // namespace freezeframe::runtime
