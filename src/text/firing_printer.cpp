#include "text/firing_printer.h"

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

std::string print_firings(const Dataset& dataset, Notation notation, std::size_t most) {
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
  RowPrinter rows(notation,
                  {"trigger", "stamp", "sensor", "channel", "value", "from", "to", "held"});
  for (const auto& [firing, trigger] : firings) {
    std::string value;
    append_number(value, firing->value, notation);
    const bool is_held = std::ranges::count(dataset.holds, firing->hold, &EventHold::id) > 0;
    rows.add({rows.text(trigger->name), rows.instant(firing->stamp), rows.text(names.of(*firing)),
              rows.text(firing->channel), value, rows.instant(firing->stamp - trigger->before),
              rows.instant(firing->stamp + trigger->after), is_held ? "true" : "false"});
  }
  return rows.take();
}

}  // namespace freezeframe
