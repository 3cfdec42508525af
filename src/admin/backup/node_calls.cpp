#include "admin/backup/node_calls.h"

#include <thread>

#include "admin/timing.h"
#include "runtime/clock.h"
#include "runtime/threads.h"

namespace freezeframe::backup {
namespace {

// The first may be of an old connection to a node that has since restarted.
constexpr int disconnects_max = 2;

}  // namespace

Result<std::unique_ptr<NodeCalls>> NodeCalls::connect(const ClusterFile& cluster) {
  std::unique_ptr<NodeCalls> calls(
      new NodeCalls(TRY(EventLoop::create(cluster, {.role = Role::admin}))));
  calls->loop_->start(*calls);
  return calls;
}

NodeCalls::~NodeCalls() { loop_->stop(); }

Result<Message> NodeCalls::exchange(NodeId node, Message request, Duration patience,
                                    std::function<bool(Message&)> fits) {
  const std::pair replica(node, request.group);
  auto call =
      std::make_shared<Call>(Call{std::move(request), std::move(fits), steady_now() + patience});
  std::future<std::optional<Message>> answer = call->answer.get_future();
  loop_->post([this, replica, call] { calls_.emplace(replica, std::move(*call)); });
  if (std::optional<Message> message = answer.get()) return std::move(*message);
  return fail(loop_->explain({ErrorCode::unavailable, name_of(node) + " does not answer"}));
}

Result<ReplicaStatus> NodeCalls::status(NodeId node, GroupId group, const GroupMessage& request) {
  return call<GroupMessage, ReplicaStatus>(node, {group, request}, timing::status_patience,
                                           [](const ReplicaStatus&) { return true; });
}

Result<QueryAnswer> NodeCalls::read(NodeId node, GroupId group, Query query) {
  using enum ReadReply::Outcome;
  const Read read{ReadId{random_seed()}, std::move(query), timing::disk_patience};
  ReadReply reply = TRY(call<ReadMessage, ReadReply>(
      node, {group, read}, timing::disk_patience, [&](const ReadReply& each) {
        return each.id == read.id && (each.outcome == final || each.outcome == refused);
      }));
  if (reply.answer) return std::move(*reply.answer);
  return fail(reply.error.value_or(Error{ErrorCode::invalid, "a reply came with no answer"}));
}

Result<DigestSum> NodeCalls::digest(NodeId node, GroupId group, Instant at) {
  const QueryAnswer answer = TRY(read(node, group, DigestQuery{at}));
  if (const auto* sum = std::get_if<DigestSum>(&answer.body)) return *sum;
  return fail(ErrorCode::invalid, "a digest came in the wrong form");
}

void NodeCalls::await_revision(NodeId node, GroupId group, Instant revision) {
  const Read read{.id = ReadId{random_seed()},
                  .query = PictureQuery{.at = revision, .revision = revision},
                  .wait = timing::answer_wait,
                  .notice_only = true};
  std::ignore = call<ReadMessage, ReadReply>(
      node, {group, read}, timing::answer_wait, [&](const ReadReply& each) {
        return each.id == read.id && each.outcome != ReadReply::Outcome::parked;
      });
}

void NodeCalls::on_message(Peer from, Message&& message, Now /*now*/) {
  const auto call = calls_.find({node_of(from), message.group});
  if (call == calls_.end() || !call->second.fits(message)) return;
  calls_.extract(call).mapped().answer.set_value(std::move(message));
}

void NodeCalls::on_disconnect(Peer peer, Now /*now*/) {
  for (auto& [replica, call] : calls_) {
    if (peer_of(replica.first) == peer && ++call.disconnects == disconnects_max)
      call.give_up_at = long_ago;
  }
}

Uptime NodeCalls::on_turn(Now now) {
  Uptime next = never;
  for (auto each = calls_.begin(); each != calls_.end();) {
    auto& [replica, call] = *each;
    if (now.steady >= call.send_at && call.disconnects < disconnects_max) {
      // Bytes that are arriving are not silence, and a repeat would bring them all again.
      const Uptime heard_at = loop_->network().inflow(peer_of(replica.first)).arriving_at();
      call.send_at = std::max(call.send_at, heard_at + timing::chunk_stall_max);
      call.give_up_at = std::max(call.give_up_at, heard_at + timing::chunk_stall_max);
    }
    if (now.steady >= call.give_up_at) {
      calls_.extract(each++).mapped().answer.set_value(std::nullopt);
      continue;
    }
    if (now.steady >= call.send_at) {
      // C2. A group that has restarted may have no other client to bear its clocks out.
      if (auto* ask = std::get_if<AskStatus>(std::get_if<GroupMessage>(&call.request.body)))
        ask->clock = now.wall;
      loop_->network().send(peer_of(replica.first), call.request);
      call.send_at = now.steady + timing::repeat_call_after;
    }
    next = std::min({next, call.send_at, call.give_up_at});
    ++each;
  }
  return next;
}

Result<> in_parallel(std::size_t count, std::size_t threads,
                     const std::function<Result<>(std::size_t)>& work) {
  std::atomic<std::size_t> next = 0;
  const auto take_part = [&]() -> Result<> {
    for (std::size_t number = next++; number < count; number = next++) {
      if (Result<> done = work(number); !done) {
        next = count;
        return done;
      }
    }
    return {};
  };
  std::vector<std::future<Result<>>> outcomes(std::min(count, threads));
  for (auto& outcome : outcomes) outcome = in_background(take_part);
  for (auto& outcome : outcomes) TRY(outcome.get());
  return {};
}

}  // namespace freezeframe::backup
