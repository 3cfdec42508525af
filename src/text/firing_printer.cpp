#include "text/firing_printer.h"

#include <fmt/format.h>

#include <algorithm>

#include "text/rows.h"

namespace freezeframe {

FiringNames::FiringNames(const Dataset& dataset) : dataset_(dataset) {
  if (dataset.firings.empty()) return;
  for (const LabelChange& change : dataset.label_changes) changes_.emplace(change.sensor, &change);
}

const std::string& FiringNames::of(const Firing& firing) const {
  for (auto [each, end] = changes_.equal_range(firing.sensor); each != end; ++each) {
    if (each->second->after.value_or(end_of_time) >= firing.stamp) return each->second->before.name;
  }
  return dataset_.find(firing.sensor)->name;
}

std::string print_firings(const Dataset& dataset, Notation notation, std::size_t most,
                          FiringColumns columns) {
  std::vector<std::pair<const Firing*, const Trigger*>> firings;
  for (const Firing& firing : dataset.firings) {
    const auto trigger = std::ranges::find(dataset.triggers, firing.trigger, &Trigger::id);
    if (trigger != dataset.triggers.end() && dataset.find(firing.sensor) != nullptr)
      firings.emplace_back(&firing, &*trigger);
  }
  std::ranges::stable_sort(firings, std::greater(),
                           [](const auto& each) { return each.first->stamp; });
  firings.resize(std::min(firings.size(), most));

  const FiringNames names(dataset);
  std::vector<std::string> headings{"trigger", "stamp", "sensor", "channel",
                                    "value",   "from",  "to",     "held"};
  if (columns == FiringColumns::with_details)
    headings.insert(headings.end(), {"current_name", "derive"});
  RowPrinter rows(notation, std::move(headings));
  for (const auto& [firing, trigger] : firings) {
    std::string value;
    append_number(value, firing->value, notation);
    const bool is_held = std::ranges::count(dataset.holds, firing->hold, &EventHold::id) > 0;
    std::vector<std::string> cells{rows.text(trigger->name),
                                   rows.instant(firing->stamp),
                                   rows.text(names.of(*firing)),
                                   rows.text(firing->channel),
                                   value,
                                   rows.instant(firing->stamp - trigger->before),
                                   rows.instant(firing->stamp + trigger->after),
                                   is_held ? "true" : "false"};
    if (columns == FiringColumns::with_details) {
      cells.push_back(rows.text(dataset.find(firing->sensor)->name));
      cells.push_back(rows.text(fmt::format("{}", fmt::join(trigger->derive, "; "))));
    }
    rows.add(std::move(cells));
  }
  return rows.take();
}

}  // namespace freezeframe
