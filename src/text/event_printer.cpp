#include "text/event_printer.h"

#include "text/channel_columns.h"
#include "text/time_text.h"

namespace freezeframe {

EventPrinter::EventPrinter(Notation notation)
    : rows_(notation, {"sensor", "channel", "stamp", "time", "value", "begins", "unit", "condition",
                       "flags"}) {}

void EventPrinter::add(std::span<const Event> events) {
  for (const Event& event : events) {
    std::string value;
    append_value(value, event.channel->field, event.stored, rows_.notation());
    rows_.add({rows_.text(event.sensor->name), rows_.text(event.channel->name),
               rows_.instant(event.stamp), rows_.instant(as_instant(event.time)), value,
               event.begins ? "true" : "false", rows_.text(unit_label(*event.channel)),
               rows_.text(event.condition), rows_.words(flag_names(event.flags))});
  }
}

}  // namespace freezeframe
