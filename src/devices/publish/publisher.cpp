#include "devices/publish/publisher.h"

#include <poll.h>

#include <condition_variable>
#include <list>
#include <thread>

#include "base/host.h"
#include "devices/datagrams.h"
#include "devices/publish/timing.h"
#include "runtime/clock.h"
#include "runtime/monitoring/log.h"
#include "runtime/network/socket.h"
#include "runtime/threads.h"

namespace freezeframe::devices {
namespace {

constexpr std::size_t clients_max = 64;

class Clients {
 public:
  explicit Clients(Selector& selector)
      : selector_(selector), publication_(selector.publication()) {}

  ~Clients() {
    for (Client& client : clients_) client.thread.request_stop();
  }

  void add(Descriptor socket, const SocketAddress& peer) {
    const std::string host = host_of(peer);
    // After a break in the network, the old connection may not have been given up yet.
    clients_.remove_if([&](Client& client) {
      if (!client.done && !(publication_.resume && client.host == host)) return false;
      client.thread = {};
      if (publication_.resume) places_[client.host] = client.place;
      return true;
    });
    if (clients_.size() >= clients_max)
      return refuse(peer, fmt::format("{} are connected", clients_max));
    const auto place = places_.find(host);
    ClientSession session(selector_, std::move(socket), peer.text(),
                          place != places_.end() ? place->second : publication_.from);
    Client& client = clients_.emplace_back();
    client.host = host;
    Result<std::jthread> thread =
        start_thread([&client, session = std::move(session)](const std::stop_token& stop) mutable {
          client.place = session.run(stop);
          client.done = true;
        });
    if (!thread) {
      clients_.pop_back();
      return refuse(peer, thread.error().message);
    }
    client.thread = std::move(*thread);
  }

 private:
  struct Client {
    std::string host;
    std::optional<Instant> place;
    std::atomic<bool> done = false;
    std::jthread thread;
  };

  static void refuse(const SocketAddress& peer, const std::string& why) {
    log_event(Level::error, "client_refused", {{"client", peer.text()}, {"why", why}});
  }

  Selector& selector_;
  const Publication& publication_;
  std::map<std::string, std::optional<Instant>> places_;  // By host.
  std::list<Client> clients_;
};

Result<Selection> select_all(Selector& selector) {
  Selection selection = TRY(selector.select_now(selector.publication().from));
  if (!selection.left_out.empty()) return fail(selection.left_out.front());
  return selection;
}

// What settles a doubt may have been written just now.
Result<Selection> select_all_patiently(Selector& selector) {
  Result<Selection> selection = select_all(selector);
  const auto dataset = selector.reader().dataset();
  if (selection || selection.error().code != ErrorCode::usage || dataset->archive) return selection;
  const std::vector<std::string>& classes = selector.publication().options.classes;
  const ReadOptions patient{.wait = dataset->longest_lateness(classes) + timing::trial_wait,
                            .classes = classes};
  return selector.reader().at(wall_now(), patient) ? select_all(selector) : std::move(selection);
}

Result<> check(Selector& selector) {
  const Publication& publication = selector.publication();
  const Selection selection = TRY(select_all_patiently(selector));
  const auto trial = TRY(selector.reader().subscribe(
      publication.rate, publication.from, selector.options_for(selection.frames.sensors())));
  if (publication.from) {
    const Result<TimedPicture> first = trial->next(timing::trial_wait);
    if (!first && first.error().code == ErrorCode::expired) return fail(first.error());
  }
  if (!selection.frames.fits_config2()) {
    log_event(Level::warning, "only_cfg3",
              {{"why", "a CFG-2 cannot hold so many sensors, so clients must ask for CFG-3"}});
  }
  for (const auto& [why, sensors] : selection.shortfalls) {
    log_event(Level::warning, "published_in_part",
              {{"sensor", sensors.front()},
               {"others", std::to_string(sensors.size() - 1)},
               {"why", why}});
  }
  return {};
}

void keep_catalog_fresh(const std::stop_token& stop, Reader& reader) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any never;
  while (!reader.dataset()->archive && !stop.stop_requested()) {
    reader.fetch_dataset();
    never.wait_for(lock, stop, timing::fetch_catalog_every, [] { return false; });
  }
}

}  // namespace

Result<> publish(Reader& reader, const SocketAddress& address, const Publication& publication,
                 const std::function<bool()>& keep_going) {
  Selector selector(reader, publication);
  TRY(check(selector));
  const Descriptor listener = TRY(listen_at(address));
  const std::jthread fetching =
      TRY(start_thread([&](const std::stop_token& stop) { keep_catalog_fresh(stop, reader); }));
  Clients clients(selector);
  while (keep_going()) {
    pollfd watched{listener.get(), POLLIN};
    if (::poll(&watched, 1, timing::accept_wait / 1ms) <= 0) continue;
    SocketAddress peer;
    if (Descriptor socket = accept_from(listener, peer)) clients.add(std::move(socket), peer);
  }
  return {};
}

}  // namespace freezeframe::devices
