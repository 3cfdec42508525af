// When records came, and an offer that owns its contents because it has to wait.
#pragma once

#include <boost/container/small_vector.hpp>

#include "base/host.h"
#include "gateway/records/own_flags.h"
#include "wire/streak.h"

namespace freezeframe::gateway {

constexpr bool is_untimed(std::uint32_t flags) { return (flags & flag::untimed) != 0; }
constexpr Instant instant_of(SensorTime time) { return Instant{time.time_since_epoch()}; }

// A record with one of these is never saved by its sensor's window alone.
constexpr std::uint32_t not_plain = flag::untimed | flag::leap_second | flag::lifted | own_flags;

enum class Origin : std::uint8_t {
  own,
  unacked,    // Its own too, of a batch that was given up. A verdict that it has is no repeat.
  in_doubt,   // The same, but the other of a pair may as well have stored it, and told of it.
  recovered,  // From an earlier run's spool. It is owed a verdict too, but few such have one yet.
  // The other of a pair had it too. If its key has a verdict, nobody is owed that.
  overheard,
  lacking,  // The same, but the group may well lack it, so it is worth a whole search.
};

constexpr bool is_own(Origin origin) { return origin <= Origin::in_doubt; }
constexpr bool is_owed_a_verdict(Origin origin) { return origin <= Origin::recovered; }

// Of one record, or of several that are kept together.
struct Arrival {
  Uptime earliest = never;
  Uptime latest = long_ago;
  Uptime unspooled = never;  // The earliest of those that the spool lacks.
  Origin origin = Origin::own;
  // They had all come at least this long before `latest`, as those of an earlier run may have. It
  // shortens waits. Whether one came early is never told from this.
  std::chrono::duration<std::uint32_t, std::milli> sooner_by{};

  Uptime came_by() const { return latest - sooner_by; }

  // The other of a pair may tell of them. But it cannot of what this gateway, or an earlier run,
  // may have stored itself.
  void stand_by(Origin as = Origin::overheard) {
    if (origin == Origin::own || !is_owed_a_verdict(origin)) origin = std::max(origin, as);
  }

  void include(const Arrival& other) {
    earliest = std::min(earliest, other.earliest);
    latest = std::max(latest, other.latest);
    unspooled = std::min(unspooled, other.unspooled);
    sooner_by = std::min(sooner_by, other.sooner_by);
  }
};

struct Held {
  // What a look-up has shown of a key that may have a verdict already.
  enum class Search : std::uint8_t { none, under_way, found_nothing };

  Key key;
  SensorTime time;
  Instant base;  // For a record with no time, its arrival.
  std::uint64_t ticket = 0;
  Arrival arrival;
  Duration waited;  // As in its offer.
  std::uint32_t flags = 0;
  Search search = Search::none;
  std::vector<Token> causes;
  boost::container::small_vector<std::uint8_t, 48> values;

  Held() = default;
  Held(const Offer& offer, Instant base_time, const Arrival& arrived) {
    assign(offer, offer.flags, base_time, arrived);
  }

  // Reuses its memory. `new_flags` replaces the offer's own.
  [[gnu::always_inline]] void assign(const Offer& offer, std::uint32_t new_flags, Instant base_time,
                                     const Arrival& arrived) {
    key = offer.key;
    time = offer.time;
    base = base_time;
    ticket = offer.ticket;
    arrival = arrived;
    waited = offer.waited;
    flags = new_flags;
    search = Search::none;
    if (!causes.empty() || !offer.causes.empty()) [[unlikely]]
      causes.assign(offer.causes.begin(), offer.causes.end());
    if (values.size() != offer.values.size())
      values.resize(offer.values.size(), boost::container::default_init);
    copy_values(values.data(), offer.values.data(), offer.values.size());
  }

  // Whether it can wait only for its turn.
  bool is_plain() const {
    return (flags & not_plain) == 0 && causes.empty() && search == Search::none;
  }

  Offer offer() const {
    return {key, time, flags, {values.data(), values.size()}, causes, ticket, waited};
  }
  std::size_t bytes() const { return sizeof *this + values.size() + causes.size() * sizeof(Token); }
};

}  // namespace freezeframe::gateway
