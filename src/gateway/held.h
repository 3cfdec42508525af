// An offer that owns its contents, because it has to wait.
#pragma once

#include <boost/container/deque.hpp>
#include <boost/container/small_vector.hpp>

#include "base/host.h"
#include "freezeframe/offer.h"

namespace freezeframe::gateway {

constexpr bool is_untimed(std::uint32_t flags) { return (flags & flag::untimed) != 0; }

struct Held {
  Key key;
  SensorTime time;
  Instant base;  // For a record with no time, its arrival.
  std::uint32_t flags = 0;
  bool cleared = false;    // A look-up has shown that the key has no verdict.
  bool suspect = false;    // It may have been delivered by a stream whose end is forgotten.
  bool overheard = false;  // While standing by, and late by now. Its search may be short.
  std::uint64_t ticket = 0;
  Uptime since;       // It was offered no earlier than this,
  Uptime offered_by;  // and no later than this.
  boost::container::small_vector<std::uint8_t, 32> values;
  std::vector<Token> causes;

  Held(const Offer& offer, Instant base_time, Uptime now)
      : key(offer.key),
        time(offer.time),
        base(base_time),
        flags(offer.flags),
        ticket(offer.ticket),
        since(now),
        offered_by(now),
        values(offer.values.begin(), offer.values.end()),
        causes(offer.causes.begin(), offer.causes.end()) {}

  Offer offer() const { return {key, time, flags, {values.data(), values.size()}, causes, ticket}; }
  std::size_t bytes() const { return sizeof *this + values.size() + causes.size() * sizeof(Token); }
};

using HeldQueue = boost::container::deque<Held>;  // It allocates nothing while empty.

}  // namespace freezeframe::gateway
