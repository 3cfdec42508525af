#include "runtime/dialler.h"

#include "runtime/log.h"
#include "runtime/socket.h"

namespace freezeframe::runtime {
namespace {

constexpr Duration patience = 1s;
constexpr Duration look_up_every = 1s;

}  // namespace

void Dialler::start() {
  if (std::exchange(under_way_, true)) return;
  deadline_ = endpoint_.now + patience;
  attempt_at(last_attempt_ + redial_every);
}

void Dialler::cancel() {
  under_way_ = false;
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
  if (endpoint_.now > deadline_) return finish(fail(ErrorCode::failed, "it does not answer"));
  attempt_at(endpoint_.now + redial_every);
  // A node that cannot be reached may have moved.
  if (last_attempt_ != long_ago) endpoint_.refresh_cluster();
  last_attempt_ = endpoint_.now;
  const std::optional<SocketAddress> address = find_address();
  if (!address) return;
  ++endpoint_.counts.dials;
  Result<Descriptor> begun = begin_connect(*address);
  if (!begun) return finish(std::move(begun));
  Descriptor& socket = first_ ? latest_ : first_;
  endpoint_.poller.unwatch(socket.get());
  socket = std::move(*begun);
  const Result<> watched =
      endpoint_.poller.watch(socket.get(), EPOLLOUT, [this, &socket, address](std::uint32_t) {
        const Result<> connected = finish_connect(socket, *address);
        if (!connected) return finish(fail(connected.error()));
        endpoint_.poller.unwatch(socket.get());
        finish(std::move(socket));
      });
  if (!watched) finish(fail(watched.error()));
}

// A name is looked up off the loop's thread, and its last known address is used meanwhile.
std::optional<SocketAddress> Dialler::find_address() {
  const NodeEntry* entry = endpoint_.cluster().find(node_);
  if (entry == nullptr) return std::nullopt;
  if (auto numeric = resolve_numeric(entry->address)) return numeric;
  if (endpoint_.now < next_look_up_) return looked_up_;
  next_look_up_ = never;
  auto found = std::make_shared<Result<SocketAddress>>();
  endpoint_.workers.run(
      Lane::query, [found, address = entry->address] { *found = resolve(address); },
      [this, found] {
        next_look_up_ = endpoint_.now + look_up_every;
        if (!*found) {
          endpoint_.refusals.note(node_, found->error());
          return log_event(Level::warning, "look_up_failed", {{"cause", found->error().message}});
        }
        looked_up_ = **found;
        if (!under_way_ || first_) return;
        ++round_;
        attempt();
      });
  return looked_up_;
}

void Dialler::finish(Result<Descriptor> result) {
  cancel();
  done_(std::move(result));
}

}  // namespace freezeframe::runtime
