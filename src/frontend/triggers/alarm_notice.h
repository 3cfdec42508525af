// A raising or a clearing of one sensor's alarm, and how a node's file has it.
#pragma once

#include <cmath>
#include <nlohmann/json_fwd.hpp>

#include "freezeframe/catalog.h"

namespace freezeframe::triggers {

// Both have the labels of when the condition began, since those are what Alertmanager knows an
// alert by.
struct AlarmNotice {
  SensorId sensor{};
  std::string name;
  std::vector<Tag> tags;
  std::string channel;  // The first that met the condition,
  double value = NAN;   // and with what. NaN if it was met already when the watching began.
  Instant raised;
  std::optional<Instant> cleared;

  Instant stamp() const { return cleared.value_or(raised); }
};

using AlarmNotices = std::vector<AlarmNotice>;

// Of the notices up to that instant, it keeps each sensor's last.
void drop_superseded(AlarmNotices& notices, Instant through);

// Drops each raising whose clearing follows, since that says when it was raised.
void drop_ended_raisings(AlarmNotices& notices);

// All but its instants. The next two throw if the saved text is damaged.
nlohmann::json save_subject(const AlarmNotice& notice);
AlarmNotice saved_subject(const nlohmann::json& saved);
Instant saved_instant(const nlohmann::json& value);

// One line. If it is damaged, it has none.
std::string save_notices(const AlarmNotices& notices);
AlarmNotices load_notices(std::string_view line);

}  // namespace freezeframe::triggers
