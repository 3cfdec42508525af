// A script finds its sensors by name, and in an old catalogue a name may be another sensor's. So it
// judges no record while a group shows that one of its names may have changed hands, or while it
// hears neither that group nor the directory. If one did while it was out of touch, it refuses the
// records by that name, and goes on with the rest.
#pragma once

#include "gateway/group_writer.h"

namespace freezeframe::gateway {

class OldNames {
 public:
  explicit OldNames(Context& context) : context_(context) {}

  // The directory has given or confirmed the present catalogue.
  void on_answer();

  // Call it in each turn, before any judging.
  void review(std::map<GroupId, GroupWriter>& writers);
  bool awaits_catalog() const { return waits_since_ != never; }

  // For a new catalogue, call the first with each sensor taken on that has changed, as it was
  // `before`. The second then gives those whose waiting records must be refused, and why.
  void on_change(const Sensor& before);
  std::map<SensorId, std::string> check();

  // For a moment, so must the records that are still on their way.
  bool refuses_any() const { return !misnamed_.empty(); }
  const std::string* refusal_of(SensorId sensor) const;

 private:
  bool may_have_missed_news(const GroupWriter& writer) const;
  bool is_out_of_touch() const;
  std::uint64_t version_known() const;
  bool heed(const Settings& shown, std::map<GroupId, GroupWriter>& writers);
  const std::string* name_in_use(const NameChanges::Passed& passed) const;
  bool refuse_for_a_moment(SensorId sensor, const std::string& name);

  Context& context_;
  std::map<std::string, SensorId> given_up_;  // Each still means that sensor, until another has it.
  std::map<SensorId, std::string> found_;     // For the next check, with the names that were used.
  std::map<SensorId, std::string> misnamed_;
  Instant misnamed_until_ = beginning_of_time;
  Uptime answered_at_ = long_ago;
  bool is_cut_off_ = false;  // From a group too.
  Uptime waits_since_ = never;
  std::uint64_t version_asked_for_ = 0;
  std::uint64_t version_awaited_ = 0;
  int answers_in_wait_ = 0;
  std::uint64_t version_lost_ = 0;  // A group shows it, and the directory has none so late.
};

}  // namespace freezeframe::gateway
