#include "devices/publish/publisher.h"

#include <poll.h>

#include <list>
#include <thread>

#include "base/host.h"
#include "devices/datagrams.h"
#include "devices/timing.h"
#include "runtime/log.h"
#include "runtime/socket.h"

namespace freezeframe::devices {
namespace {

constexpr std::size_t clients_max = 64;

class Clients {
 public:
  Clients(Reader& reader, const Publication& publication)
      : reader_(reader), publication_(publication) {}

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
    if (clients_.size() >= clients_max) {
      return log_event(
          Level::error, "client_refused",
          {{"client", peer.text()}, {"why", fmt::format("{} are connected", clients_max)}});
    }
    const auto place = places_.find(host);
    ClientSession session(reader_, publication_, std::move(socket), peer.text(),
                          place != places_.end() ? place->second : publication_.from);
    Client& client = clients_.emplace_back();
    client.host = host;
    client.thread =
        std::jthread([&client, session = std::move(session)](const std::stop_token& stop) mutable {
          client.place = session.run(stop);
          client.done = true;
        });
  }

 private:
  struct Client {
    std::string host;
    std::optional<Instant> place;
    std::atomic<bool> done = false;
    std::jthread thread;
  };

  Reader& reader_;
  const Publication& publication_;
  std::map<std::string, std::optional<Instant>> places_;  // By host.
  std::list<Client> clients_;
};

Result<> check(Reader& reader, const Publication& publication) {
  const Selection selection = TRY(select_now(reader, publication));
  const auto trial = TRY(reader.subscribe(publication.rate, publication.from, selection.options));
  if (publication.from) {
    const Result<TimedPicture> first = trial->next(timing::trial_wait);
    if (!first && first.error().code == ErrorCode::expired) return fail(first.error());
  }
  if (!selection.frames.fits_config2()) {
    log_event(Level::warning, "only_cfg3",
              {{"why", "a CFG-2 cannot hold so many sensors, so clients must ask for CFG-3"}});
  }
  return {};
}

}  // namespace

Result<> publish(Reader& reader, const Address& address, const Publication& publication,
                 const std::function<bool()>& keep_going) {
  TRY(check(reader, publication));
  const Descriptor listener = TRY(listen_at(TRY(address_to_listen_at(address))));
  Clients clients(reader, publication);
  while (keep_going()) {
    pollfd watched{listener.get(), POLLIN};
    if (::poll(&watched, 1, timing::accept_wait / 1ms) <= 0) continue;
    SocketAddress peer;
    if (Descriptor socket = accept_from(listener, peer)) clients.add(std::move(socket), peer);
  }
  return {};
}

}  // namespace freezeframe::devices
