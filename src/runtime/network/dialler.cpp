#include "runtime/network/dialler.h"

#include "runtime/monitoring/log.h"
#include "runtime/network/socket.h"
#include "runtime/threads.h"
#include "runtime/timing.h"

namespace freezeframe::runtime {

namespace {

// So many links are dialled at the full pace. More share as many attempts.
constexpr int redialled_together = 4;

}  // namespace

void Dialler::start() {
  if (std::exchange(under_way_, true)) return;
  ++endpoint_.dialling;
  deadline_ = endpoint_.now + timing::dial_patience;
  tried_ = refused_ = 0;
  attempt_at(last_attempt_ + redial_every);
}

void Dialler::cancel() {
  if (std::exchange(under_way_, false)) --endpoint_.dialling;
  ++round_;
  for (Descriptor* socket : {&first_, &latest_}) {
    endpoint_.poller.unwatch(socket->get());
    *socket = {};
  }
}

void Dialler::attempt_at(Uptime when) {
  endpoint_.poller.at(when, [this, round = round_] {
    if (round == round_) attempt();
  });
}

void Dialler::attempt() {
  if (endpoint_.now > deadline_) {
    ++preferred_;  // So that each address gets the long attempt in its turn.
    return finish(fail(ErrorCode::failed, "it does not answer"));
  }
  attempt_at(endpoint_.now + redial_every);
  const Duration pause = redial_every * endpoint_.dialling / redialled_together;
  if (!std::exchange(hurried_, false) && first_ && endpoint_.now < last_attempt_ + pause) return;
  // A node that cannot be reached may have moved.
  if (last_attempt_ != long_ago) endpoint_.refresh_cluster();
  last_attempt_ = endpoint_.now;
  find_addresses();
  if (!addresses_.empty()) connect_to_next(first_ ? latest_ : first_);
}

void Dialler::connect_to_next(Descriptor& socket) {
  const std::size_t position = (preferred_ + tried_++) % addresses_.size();
  const SocketAddress address = addresses_[position];
  ++endpoint_.counts.dials;
  endpoint_.poller.unwatch(socket.get());
  Result<Descriptor> begun = begin_connect(address);
  if (!begun) return on_refused(socket, begun.error());
  socket = std::move(*begun);
  const Result<> watched = endpoint_.poller.watch(
      socket.get(), EPOLLOUT, [this, &socket, address, position](std::uint32_t) {
        const Result<> connected = finish_connect(socket, address);
        endpoint_.poller.unwatch(socket.get());
        if (!connected) return on_refused(socket, connected.error());
        preferred_ = position;
        finish(std::move(socket));
      });
  if (!watched) finish(fail(watched.error()));
}

void Dialler::on_refused(Descriptor& socket, const Error& why) {
  socket = {};
  if (++refused_ < addresses_.size()) return connect_to_next(socket);
  ++preferred_;
  finish(fail(why));
}

// A name is looked up off the loop's thread, and its last known addresses are used meanwhile.
void Dialler::find_addresses() {
  const NodeEntry* entry = endpoint_.cluster().find(node_);
  if (entry == nullptr) return addresses_.clear();
  // A look-up that is under way is of the former name.
  if (next_look_up_ == never) return;
  if (std::string written = entry->address.text(); written != address_) {
    address_ = std::move(written);
    addresses_.clear();
    next_look_up_ = long_ago;
  }
  if (const auto numeric = resolve_numeric(entry->address)) return addresses_.assign(1, *numeric);
  if (endpoint_.now < next_look_up_) return;
  // A name server may take half a minute, which no other work should wait for.
  std::packaged_task task([address = entry->address] { return resolve_all(address); });
  look_up_ = task.get_future();
  if (const Result<> started = start_detached(std::move(task)); !started)
    return endpoint_.refusals.note(node_, started.error());
  next_look_up_ = never;
  await_look_up(timing::first_look_after);
}

void Dialler::await_look_up(Duration pause) {
  endpoint_.poller.at(endpoint_.now + pause, [this, pause] {
    if (look_up_.wait_for(0s) != std::future_status::ready) {
      return await_look_up(std::min(2 * pause, redial_every));
    }
    Result<std::vector<SocketAddress>> found = look_up_.get();
    next_look_up_ = endpoint_.now + timing::look_up_every;
    if (!found) {
      endpoint_.refusals.note(node_, found.error());
      return log_event(Level::warning, "look_up_failed", {{"cause", found.error().message}});
    }
    addresses_ = std::move(*found);
    if (!under_way_ || first_) return;
    ++round_;
    attempt();
  });
}

void Dialler::finish(Result<Descriptor> result) {
  cancel();
  done_(std::move(result));
}

}  // namespace freezeframe::runtime
