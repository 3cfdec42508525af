#include "gateway/door/backlog.h"

#include <boost/range/adaptor/reversed.hpp>

namespace freezeframe::gateway {
namespace {

// All that follows an effect in its parcel has to wait singly, so few of its sensors may have one.
constexpr std::size_t sensors_per_effect = 16;
constexpr std::size_t effects_few = 8;

}  // namespace

void Backlog::keep(std::uint32_t index, const Offer& offer, Instant base, const Arrival& arrival) {
  if (!is_untimed(offer.flags)) return keep_timed(index, offer, offer.flags, base, arrival);
  if (!sensors_.hot(index).apart) {
    sensors_.set_apart(index);
    close();  // So that this follows the sensor's earlier records.
  }
  put(index, offer, offer.flags, base, arrival).greatest_base = end_of_time;
}

void Backlog::close_if_dense(const Parcel& parcel) {
  const std::size_t most = std::max(sensors_.size() / sensors_per_effect, effects_few);
  if (parcel.is_long && parcel.records->causes().size() >= most &&
      parcel.records->bytes() >= Parcel::bytes_max / 2) {
    close();
  }
}

std::vector<Parcel> pack(Context& context, Sensors& sensors,
                         const std::vector<const Held*>& records) {
  std::vector<Parcel> parcels;
  for (const Held* held : records) {
    if (parcels.empty() || parcels.back().records->bytes() >= Parcel::bytes_max ||
        parcels.back().arrival.origin != held->arrival.origin) {
      parcels.push_back(
          {.records = context.new_table(), .arrival = held->arrival, .greatest_base = end_of_time});
    }
    Parcel& parcel = parcels.back();
    const std::uint32_t layout = sensors.hot(sensors.find(held->key.sensor).value()).layout;
    parcel.records->add(held->offer(), held->flags, {held->base}, layout);
    parcel.arrival.include(held->arrival);
    parcel.has_untimed = parcel.has_untimed || is_untimed(held->flags);
    ++parcel.count;
  }
  // A later run puts the spool in order by these, and a sensor's line may span several.
  Arrival rest;
  for (Parcel& parcel : boost::adaptors::reverse(parcels)) {
    rest.include(parcel.arrival);
    parcel.arrival.earliest = rest.earliest;
    if (parcel.arrival.unspooled != never) parcel.arrival.unspooled = rest.unspooled;
  }
  return parcels;
}

void Backlog::put_back(const std::vector<Held>& records) {
  std::vector<const Held*> each;
  each.reserve(records.size());
  for (const Held& held : records) each.push_back(&held);
  push_front(pack(context_, sensors_, each));
}

void Backlog::merge(std::vector<Parcel> parcels) {
  std::vector<Parcel> own = take_all();
  std::vector<Parcel> all;
  all.reserve(own.size() + parcels.size());
  auto next = own.begin();
  for (Parcel& parcel : parcels) {
    while (next != own.end() && next->came() < parcel.came()) all.push_back(std::move(*next++));
    all.push_back(std::move(parcel));
  }
  std::move(next, own.end(), std::back_inserter(all));
  // The seal goes by the first parcel, and must not pass older ones behind that.
  Instant drained = context_.drained;
  for (Parcel& parcel : boost::adaptors::reverse(all))
    parcel.drained = drained = std::min(drained, parcel.drained);
  push_front(std::move(all));
}

Instant Backlog::timed_drained() const {
  if (context_.policy.untimed_holds_seal || holds_for_untimed_) return drained();
  const auto first = std::ranges::find(parcels(), false, &Parcel::all_untimed);
  return first == parcels().end() ? context_.drained : std::min(context_.drained, first->drained);
}

void Backlog::mark_overheard() {
  take_if([](Parcel& parcel) {
    parcel.arrival.stand_by();
    return false;
  });
}

void Backlog::date_leftovers() {
  if (!context_.clock_confirmed) return;
  const Duration clocks_apart_max = 2 * context_.dataset->max_skew;
  std::vector<Parcel> all = take_all();
  // The spool is not quite in the order of arrival, so each must speak for those behind it too.
  Instant drained = context_.drained;
  for (Parcel& parcel : boost::adaptors::reverse(all)) {
    const Duration sooner = context_.clock_at(parcel.arrival.latest) - parcel.left_at;
    if (sooner < 0ns) {
      drained = std::min(drained, parcel.drained);
      continue;
    }
    drained = std::min(drained, parcel.left_drained - clocks_apart_max);
    // Its records' own times bear that clock out.
    parcel.drained = std::max(parcel.drained, std::min(drained, parcel.greatest_base));
    date_arrival(parcel);
  }
  push_front(std::move(all));
}

void Backlog::date_arrival(Parcel& parcel) const {
  if (!context_.clock_confirmed || parcel.left_at == end_of_time) return;
  const Duration sooner = context_.clock_at(parcel.arrival.latest) - parcel.left_at;
  parcel.arrival.sooner_by = std::chrono::floor<decltype(Arrival::sooner_by)>(
      std::clamp<Duration>(sooner - 2 * context_.dataset->max_skew, 0ns, 24h));
}

std::vector<Parcel> Backlog::take_beneath(Instant floor) {
  std::vector<Parcel> taken;
  while (!empty() && !front().has_untimed && context_.greatest_base_of(front()) <= floor)
    taken.push_back(pop_front());
  return taken;
}

std::vector<Parcel> Backlog::take_sensors(std::set<SensorId> sensors) {
  SensorSplit split(std::move(sensors));
  std::vector<Parcel> taken;
  take_if([&](Parcel& parcel) {
    if (split.takes_none_of(parcel)) return false;
    if (split.takes_all_of(parcel)) {
      taken.push_back(std::move(parcel));
      return true;
    }
    if (!parcel.records) {
      taken.push_back(split.share_unread(parcel));
      return false;
    }
    Parcel part = split.begin_part_of(parcel);
    part.records = context_.new_table();
    std::unique_ptr<RunTable> staying = context_.new_table();
    parcel.records->for_each([&](const Offer& offer, Instant base, std::uint32_t layout) {
      RunTable& table = split.leaves(offer.key.sensor) ? *part.records : *staying;
      table.add(offer, offer.flags, {base}, layout);
    });
    context_.give_back(std::exchange(parcel.records, std::move(staying)));
    part.count = part.records->size();
    parcel.count -= part.count;
    if (part.count == 0) return false;
    parcel.extent.reset();
    taken.push_back(std::move(part));
    return parcel.count == 0;
  });
  return taken;
}

}  // namespace freezeframe::gateway
