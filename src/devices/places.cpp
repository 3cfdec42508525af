#include "devices/places.h"

#include <algorithm>
#include <array>
#include <thread>

#include "base/fail.h"
#include "runtime/threads.h"

namespace freezeframe::devices {
namespace {

// One socket serves both, so a host's address must be of the family of the `local` one.
Result<SocketAddress> choose(const Address& address, const std::optional<SocketAddress>& local,
                             std::size_t attempt) {
  std::vector<SocketAddress> found = TRY(resolve_all(address));
  std::erase_if(found, [&](const SocketAddress& each) {
    return local && each.storage.ss_family != local->storage.ss_family;
  });
  if (!found.empty()) return found[attempt % found.size()];
  return fail(ErrorCode::invalid, "{} and the address to listen at are not both IPv4 or both IPv6",
              address.host);
}

Result<Places> places_of(const DeviceSettings& settings, std::size_t attempt) {
  Places places;
  if (settings.listen) places.local = TRY(choose(*settings.listen, {}, 0));
  if (settings.address) {
    const bool shares_socket = settings.udp || !settings.from;
    places.peer =
        TRY(choose(*settings.address, shares_socket ? places.local : std::nullopt, attempt));
  }
  places.sender = places.peer;
  if (settings.from) places.sender = TRY(choose(*settings.from, places.local, attempt));
  return places;
}

}  // namespace

bool Places::operator==(const Places& other) const {
  const auto texts = [](const Places& places) {
    const auto text = [](const auto& place) { return place ? place->text() : ""; };
    return std::array{text(places.peer), text(places.local), text(places.sender)};
  };
  return texts(*this) == texts(other);
}

std::future<Result<Places>> look_up_places(const DeviceSettings& settings, std::size_t attempt) {
  std::packaged_task task([settings, attempt] { return places_of(settings, attempt); });
  std::future<Result<Places>> answer = task.get_future();
  const auto is_name = [](const auto& address) { return address && !resolve_numeric(*address); };
  if (std::ranges::any_of(std::array{settings.address, settings.listen, settings.from}, is_name)) {
    // A name server may take half a minute, which neither other devices nor a stop should wait for.
    if (const Result<> started = start_detached(std::move(task)); !started) {
      std::promise<Result<Places>> refusal;
      refusal.set_value(fail(started.error()));
      return refusal.get_future();
    }
  } else {
    task();
  }
  return answer;
}

}  // namespace freezeframe::devices
