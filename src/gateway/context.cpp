#include "gateway/context.h"

#include "base/check.h"

namespace freezeframe::gateway {

Context::Context(Network& host_network, Setup given, CatalogPtr first_catalog, Now start)
    : network(host_network), setup(std::move(given)), random(setup.seed), keys(start, setup.seed) {
  const Bytes name(setup.options.slot.begin(), setup.options.slot.end());
  slot = Slot{(policy.has_named_slot ? checksum(name) : random()) | 1U};  // Zero is the clock's.
  set_catalog(std::move(first_catalog));
  started_at = start.steady;
  clock_confirmed = dataset->archive;
  if (!clock_confirmed) holds.take({HoldReason::unconfirmed_clock});
}

void Context::set_catalog(CatalogPtr latest) {
  catalog = std::move(latest);
  dataset = catalog->find(setup.options.dataset);
  CHECK(dataset != nullptr, "a gateway's catalogue lacks its dataset");
  limits = {dataset->lateness, setup.options.correction_max.value_or(dataset->max_skew),
            dataset->max_skew};
}

// A stream's grace runs from its opening, and its first batch comes a round trip after that.
Duration Context::grace() const {
  if (setup.options.grace) return *setup.options.grace;
  return std::clamp<Duration>(2 * round_trip.value_or(0ns), policy.grace_min, 1s);
}

void Context::log(const Event& event) const {
  if (setup.on_event) setup.on_event(event);
}

// A token of an earlier release has only its group to go by, and that of a saved record its life.
bool Context::is_foreign(const Token& token) const {
  if (!token.key) return false;
  const std::uint16_t own = Token::mark_of(dataset->life);
  if (token.life != own && ((token.life != 0 && own != 0) || token.logical)) return true;
  const Group* group = catalog->find(token.group);
  if (group != nullptr) return group->dataset != dataset->name;
  const Life of_group = catalog->life_of(token.group);
  return of_group != Life{} && of_group != dataset->life;
}

Nodes Context::roster_of(GroupId group) const {
  const Group* found = catalog->find(group);
  if (found == nullptr || found->dataset != dataset->name) return {};
  return {found->roster.begin(), found->roster.end()};
}

bool Context::must_fetch(SensorId sensor) const {
  if (raw(sensor) >= dataset->sensors.size() || dataset->find(sensor) != nullptr) return false;
  log({.kind = Event::Kind::catalog_needed, .sensor = sensor});
  return true;
}

std::vector<GroupId> Context::groups_of(SensorId sensor) const {
  const Sensor* found = dataset->find(sensor);
  if (found == nullptr) return {};
  std::vector<GroupId> groups = found->former_groups;
  groups.push_back(found->group);
  return groups;
}

std::unique_ptr<RunTable> Context::new_table() {
  if (spare_tables.empty()) return std::make_unique<RunTable>(layouts);
  std::unique_ptr<RunTable> table = std::move(spare_tables.back());
  spare_tables.pop_back();
  return table;
}

void Context::give_back(std::unique_ptr<RunTable> table) {
  constexpr std::size_t spare_tables_max = 64;  // About as many as a standby drops at a time.
  constexpr std::size_t long_tables_max = 16;
  if (!table) return;
  const bool is_long = table->bytes() > 2 * Parcel::bytes_max;
  if (spare_tables.size() >= (is_long ? long_tables_max : spare_tables_max)) return;
  table->clear();
  spare_tables.push_back(std::move(table));
}

void Context::report(const Verdicts& verdicts) {
  answered += verdicts.size();
  if (!verdicts.repeats) {
    (verdicts.verdicts[0] == Verdict::saved ? counts.saved : counts.rejected) += verdicts.size();
  } else if (!setup.options.session_of) {  // A device's `conflict` was counted as it was logged.
    counts.rejected += std::ranges::count(verdicts.verdicts, Verdict::conflict);
  }
  if (verdicts.verdicts[0] == Verdict::overloaded || verdicts.verdicts[0] == Verdict::unknown) {
    counts.lost += verdicts.size();
  }
  Verdicts told = verdicts;
  told.life = dataset->life;
  if (setup.options.on_verdicts) setup.options.on_verdicts(told);
}

void Context::refuse(std::span<const Offer> offers, Verdict verdict, std::string_view why) {
  const Layout no_channels;
  Records records;
  std::vector<std::uint64_t> tickets;
  for (const Offer& offer : offers) {
    records.push_back({offer.key, {clock}, offer.time, offer.flags & ~own_flags, &no_channels});
    tickets.push_back(offer.ticket);
  }
  const std::vector verdicts(offers.size(), verdict);
  report({records, verdicts, tickets, GroupId{}, beginning_of_time, false, why});
}

void Context::refuse(const RunTable& offers, Verdict verdict, std::string_view why) {
  report(offers, std::vector(offers.size(), verdict), GroupId{}, beginning_of_time, false, why);
}

void Context::report(const RunTable& unsaved, std::span<const Verdict> verdicts, GroupId group,
                     Instant seal, bool repeats, std::string_view why) {
  Records& records = scratch.content.rejected;
  unsaved.copy_to(records);
  unsaved.list_tickets(scratch.tickets);
  drop_own_flags(records);
  report({records, verdicts, scratch.tickets, group, seal, repeats, why});
}

}  // namespace freezeframe::gateway
