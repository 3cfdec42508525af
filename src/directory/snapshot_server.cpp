#include "directory/snapshot_server.h"

#include "base/check.h"
#include "base/codec.h"
#include "directory/timing.h"

namespace freezeframe::directory {
namespace {

// Each has up to two pieces, of about 60 kB. Further clients wait for their turn.
constexpr std::size_t sessions_max = 1024;
constexpr std::size_t order_bytes_max = 64 << 20;
constexpr std::size_t pieces_ahead = 2;

}  // namespace

// Only one job at a time touches it.
struct SnapshotServer::Work {
  SharedBytes order;
  std::optional<SnapshotWriter> writer;
};

void SnapshotServer::on_ask(Peer from, RequestId id, AskSnapshot ask, std::uint64_t version,
                            Uptime now) {
  const auto answer = [&](SnapshotPiece::Kind kind) {
    send_(from, id, {ask.session, ask.piece, kind});
  };
  auto found = sessions_.find(ask.session);
  if (found == sessions_.end()) {
    if (ask.order.empty() || ask.piece != 0 || ask.version > version)
      return answer(SnapshotPiece::Kind::gone);
    if (sessions_.size() == sessions_max || order_bytes_ + ask.order.size() > order_bytes_max)
      return answer(SnapshotPiece::Kind::busy);
    found = sessions_.try_emplace(ask.session).first;
    found->second = {.version = version,
                     .order_bytes = ask.order.size(),
                     .work = std::make_shared<Work>(std::move(ask.order))};
    order_bytes_ += found->second.order_bytes;
    version_awaited_ = std::max(version_awaited_, version);
  }
  Session& session = found->second;
  if (ask.piece < session.first) return;  // An old copy.
  if (ask.piece - session.first > session.pieces.size()) return answer(SnapshotPiece::Kind::gone);
  for (; session.first < ask.piece; ++session.first) session.pieces.pop_front();
  session.peer = from;
  session.id = id;
  session.asked_at = now;
  const bool has_progress = std::exchange(session.progress_told, progress_) != progress_;
  if (std::exchange(session.is_owed, true) && has_progress) answer(SnapshotPiece::Kind::working);
  go_on(found);
}

// Most snapshots are one piece, which is simply made again if it is lost.
void SnapshotServer::go_on(Sessions::iterator found) {
  Session& session = found->second;
  if (!session.pieces.empty() && std::exchange(session.is_owed, false)) {
    send_(session.peer, session.id,
          {found->first, session.first, SnapshotPiece::Kind::piece, session.pieces.front()});
    if (!session.work && session.pieces.size() == 1) return void(end(found));
  }
  if (session.work && session.pieces.size() < pieces_ahead &&
      !std::exchange(session.is_queued, true))
    queue_.push_back(found->first);
}

SnapshotServer::Sessions::iterator SnapshotServer::end(Sessions::iterator session) {
  order_bytes_ -= session->second.order_bytes;
  if (session->second.is_queued) std::erase(queue_, session->first);
  return sessions_.erase(session);
}

void SnapshotServer::clear() {
  while (!sessions_.empty()) end(sessions_.begin());
  version_awaited_ = 0;
}

Uptime SnapshotServer::on_turn(const StatePtr& state, Uptime now) {
  if (sessions_.empty()) return never;
  if (now >= sweep_at_) {
    sweep_at_ = now + timing::page_wait / 10;
    for (auto each = sessions_.begin(); each != sessions_.end();)
      each = now >= each->second.asked_at + timing::page_wait ? end(each) : std::next(each);
  }
  if (!is_running_) run_next(state);
  return sweep_at_;
}

void SnapshotServer::run_next(const StatePtr& state) {
  const auto next = std::ranges::find_if(queue_, [&](std::uint64_t session) {
    return sessions_.at(session).version <= state->catalog.version;
  });
  if (next == queue_.end()) return;
  const std::uint64_t key = *next;
  queue_.erase(next);
  const std::shared_ptr<Work> work = sessions_.at(key).work;
  is_running_ = true;
  jobs_.run(
      Lane::lookup,
      [work, state, piece_bytes = piece_bytes_]() -> std::optional<SharedBytes> {
        if (!work->writer) {
          const Result<SnapshotOrder> order = deserialize<SnapshotOrder>(work->order.span());
          if (!order) return std::nullopt;
          work->writer.emplace(state, *order, piece_bytes);
        }
        return work->writer->step();
      },
      [this, key, work](std::optional<SharedBytes> piece) {
        is_running_ = false;
        note_progress();
        const auto found = sessions_.find(key);
        if (found == sessions_.end() || found->second.work != work) return;
        if (!work->writer) return void(end(found));
        found->second.is_queued = false;
        if (piece) found->second.pieces.push_back(std::move(*piece));
        if (work->writer->is_done()) found->second.work.reset();
        go_on(found);
      });
}

}  // namespace freezeframe::directory
