// Blocking round trips to replicas, from many threads at once.
#pragma once

#include <future>

#include "base/fail.h"
#include "runtime/event_loop.h"
#include "wire/message.h"

namespace freezeframe::backup {

class NodeCalls final : private Machine {
 public:
  static Result<std::unique_ptr<NodeCalls>> connect(const ClusterFile& cluster);
  ~NodeCalls() override;

  // Repeats the request until there is an Answer that `fits`, or the node is silent for `patience`.
  // Only one call at a time may go to each replica.
  template <class Family, class Answer, class Fits>
  Result<Answer> call(NodeId node, Message request, Duration patience, Fits fits) {
    const auto answer_in = [](Message& message) {
      return std::get_if<Answer>(std::get_if<Family>(&message.body));
    };
    Message reply = TRY(exchange(node, std::move(request), patience, [&](Message& message) {
      return answer_in(message) != nullptr && fits(*answer_in(message));
    }));
    return std::move(*answer_in(reply));
  }

  Result<ReplicaStatus> status(NodeId node, GroupId group,
                               const GroupMessage& request = AskStatus{});
  Result<QueryAnswer> read(NodeId node, GroupId group, Query query);  // The final answer.
  Result<DigestSum> digest(NodeId node, GroupId group, Instant at);

  // Has the group's side streams seal past it. Returns once they have, or after a short wait.
  void await_revision(NodeId node, GroupId group, Instant revision);

  std::uint64_t next_serial() { return ++serial_; }

 private:
  struct Call {
    Message request;
    std::function<bool(Message&)> fits;
    Uptime give_up_at;
    Uptime send_at = long_ago;
    int disconnects = 0;
    std::promise<std::optional<Message>> answer;
  };

  explicit NodeCalls(std::unique_ptr<EventLoop> loop) : loop_(std::move(loop)) {}

  Result<Message> exchange(NodeId node, Message request, Duration patience,
                           std::function<bool(Message&)> fits);

  void on_message(Peer from, Message&& message, Now now) override;
  void on_disconnect(Peer peer, Now now) override;
  Uptime on_turn(Now now) override;
  bool on_live_path() const override { return false; }

  std::unique_ptr<EventLoop> loop_;
  std::map<std::pair<NodeId, GroupId>, Call> calls_;
  std::atomic<std::uint64_t> serial_ = 0;
};

// Calls `work` with each number below `count`, on up to `threads` threads, until one fails.
Result<> in_parallel(std::size_t count, std::size_t threads,
                     const std::function<Result<>(std::size_t)>& work);

}  // namespace freezeframe::backup
