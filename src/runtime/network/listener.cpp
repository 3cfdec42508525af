#include "runtime/network/listener.h"

#include <algorithm>
#include <map>

#include "runtime/clock.h"
#include "runtime/monitoring/log.h"
#include "runtime/network/listening.h"
#include "runtime/network/socket.h"
#include "runtime/timing.h"
#include "text/time_text.h"

namespace freezeframe::runtime {
namespace {

// Few, since under TLS each costs a handshake on this thread.
constexpr int accepts_per_turn = 4;

// Descriptors are kept for files and peers: a replica that cannot open a file stops.
constexpr std::size_t descriptors_kept_max = 8192;

std::size_t room_for_visitors() {
  const std::size_t allowed = descriptors_allowed();
  return std::min(Listener::visitors_max, allowed - std::min(allowed / 2, descriptors_kept_max));
}

}  // namespace

Result<> Listener::listen(const Address& address) {
  const SocketAddress local =
      TRY(guarded_address(endpoint_.cluster(), address, Access::cluster, endpoint_.self));
  socket_ = TRY(listen_at(local));
  return endpoint_.poller.watch(socket_.get(), EPOLLIN, [this](std::uint32_t) { accept_some(); });
}

void Listener::accept_some() {
  for (int i = 0; i < accepts_per_turn; ++i) {
    SocketAddress address;
    Descriptor socket = accept_from(socket_, address);
    if (socket) {
      admit(std::move(socket), address);
      continue;
    }
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    // Out of descriptors, most likely. The socket stays readable, so look away for a while.
    log_event(Level::warning, "accept_failed",
              {{"cause", fail_errno("accept", "a connection").value().message}});
    endpoint_.poller.change(socket_.get(), 0);
    endpoint_.poller.at(endpoint_.now + timing::accept_retry,
                        [this] { endpoint_.poller.change(socket_.get(), EPOLLIN); });
    return;
  }
}

void Listener::admit(Descriptor socket, const SocketAddress& address) {
  const Peer id = client_peer(accepted_++);
  auto visitor =
      std::make_unique<Visitor>(endpoint_, std::move(socket), address, id, answer_http_, admit_);
  if (!visitor->connection().watch([this, id](std::uint32_t events) { on_ready(id, events); })) {
    return;
  }
  visitors_[id].visitor = std::move(visitor);
  strangers_.insert(id);
  const std::size_t room = room_for_visitors();
  if (strangers_.size() > strangers_max || visitors_.size() > room) {
    const std::optional<Peer> hog = visitors_.size() > room ? newest_of_a_hog(room) : std::nullopt;
    expel(hog.value_or(*strangers_.begin()), "there are too many connections");
  }
  if (!sweep_due_) close_stale_strangers();
}

// The last eighth of the room is kept for nodes, for operators, and for telling the others why not.
Result<> Listener::make_room_for(const Visitor& client) {
  const std::size_t room = room_for_visitors() / 8 * 7;
  if (visitors_.size() - strangers_.size() < room) return {};
  if (endpoint_.tls) {
    if (client.identity().role >= Role::admin) return {};
    const std::optional<Peer> hog = newest_of_a_hog(room);
    if (hog && visitors_.at(*hog).visitor->identity().serial != client.identity().serial) {
      expel(*hog, "there are too many connections");
      return {};
    }
  }
  return fail(ErrorCode::unavailable, "it has too many connections: it takes clients up to {}{}",
              room, room_for_visitors() < visitors_max ? "; raise its limit on open files" : "");
}

// The credential with most connections gives way, if it has over a quarter of the room. So a few
// cannot lock out the rest.
std::optional<Peer> Listener::newest_of_a_hog(std::size_t room) const {
  std::unordered_map<std::string_view, std::pair<std::size_t, Peer>> by_serial;
  std::pair<std::size_t, Peer> most;
  for (const auto& [id, entry] : visitors_) {
    const std::string& serial = entry.visitor->identity().serial;
    if (serial.empty()) continue;
    auto& own = by_serial[serial];
    own = {own.first + 1, std::max(own.second, id)};
    most = std::max(most, own);
  }
  return most.first > room / 4 ? std::optional(most.second) : std::nullopt;
}

void Listener::warn_of_expiring_writers(std::vector<std::string>& warnings) const {
  const Instant soon = wall_now() + expiry_shown_from;
  std::map<std::string, Instant> by_name;
  for (const auto& [id, entry] : visitors_) {
    const Identity& identity = entry.visitor->identity();
    if (identity.role == Role::writer && identity.expiry < soon)
      by_name[identity.name] = identity.expiry;
  }
  for (const auto& [name, expiry] : by_name) {
    warnings.push_back(
        fmt::format("the credential that is in use by the writer '{}' expires on {}; renew it with "
                    "`freezeframe cert`",
                    name, format_instant(expiry).substr(0, 10)));
  }
}

void Listener::close_revoked() {
  std::vector<std::pair<Peer, Error>> revoked;
  for (const auto& [id, entry] : visitors_) {
    const Result<> allowed = endpoint_.check_not_revoked(entry.visitor->identity());
    if (!allowed) revoked.emplace_back(id, allowed.error());
  }
  for (const auto& [id, cause] : revoked) {
    endpoint_.note_bad_credential(visitors_.at(id).visitor->address(), cause);
    expel(id, cause.message);
  }
}

void Listener::on_ready(Peer id, std::uint32_t events) {
  Entry& entry = visitors_.at(id);
  const bool was_stranger = !entry.visitor->greeted();
  if (!entry.visitor->on_ready(events)) return close(id);
  if (was_stranger && entry.visitor->greeted()) strangers_.erase(id);
  count_memory(entry);
  shed_memory();
}

void Listener::queue(Peer client, const Message& message) {
  const auto found = visitors_.find(client);
  if (found == visitors_.end()) return;
  // Nobody can be closed in the middle of a turn, so until its end the bound is kept by dropping.
  if (memory_ > 2 * memory_max) {
    ++endpoint_.counts.messages_dropped;
    return;
  }
  if (found->second.visitor->queue(message)) to_flush_.push_back(client);
  count_memory(found->second);
}

// A node has several connections, which are not known by its id.
Inflow Listener::inflow(Peer from) const {
  if (!is_node(from)) {
    const auto found = visitors_.find(from);
    return found != visitors_.end() ? found->second.visitor->connection().meter().inflow()
                                    : Inflow();
  }
  Inflow latest;
  for (const auto& [id, entry] : visitors_) {
    const Inflow& each = entry.visitor->connection().meter().inflow();
    if (entry.visitor->peer() == from && each.at > latest.at) latest = each;
  }
  return latest;
}

void Listener::flush() {
  for (const Peer id : to_flush_) {
    const auto found = visitors_.find(id);
    if (found == visitors_.end()) continue;
    if (found->second.visitor->flush()) {
      count_memory(found->second);
    } else {
      close(id);
    }
  }
  to_flush_.clear();
  shed_memory();
}

void Listener::count_memory(Entry& entry) {
  memory_ -= std::exchange(entry.memory, entry.visitor->memory());
  memory_ += entry.memory;
}

void Listener::shed_memory() {
  while (memory_ > memory_max) {
    const auto largest = std::ranges::max_element(
        visitors_, {}, [](const auto& visitor) { return visitor.second.memory; });
    expel(largest->first, "its unfinished frames take too much memory");
  }
}

void Listener::close_stale_strangers() {
  sweep_due_ = false;
  while (!strangers_.empty()) {
    const Peer oldest = *strangers_.begin();
    const Uptime due = visitors_.at(oldest).visitor->arrived() + stranger_patience;
    if (due > endpoint_.now) {
      sweep_due_ = true;
      return endpoint_.poller.at(due, [this] { close_stale_strangers(); });
    }
    expel(oldest, "it did not greet");
  }
}

void Listener::expel(Peer id, const std::string& cause) {
  ++endpoint_.counts.refusals;
  log_event(Level::warning, "peer_refused",
            {{"from", visitors_.at(id).visitor->address().text()}, {"cause", cause}});
  close(id);
}

void Listener::close(Peer id) {
  const Entry entry = std::move(visitors_.at(id));
  visitors_.erase(id);
  memory_ -= entry.memory;
  strangers_.erase(id);
  if (entry.visitor->greeted()) endpoint_.lost.push_back(entry.visitor->peer());
}

}  // namespace freezeframe::runtime
