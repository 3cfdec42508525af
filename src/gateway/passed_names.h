// A writer with a spool finds its sensors by name too, but cannot refuse what it has accepted, nor
// stop for the directory. So if a name passes to another sensor while it is out of touch, what it
// has taken for the former sensor is put in doubt. It refuses further records by that name once a
// group has shown the change, until the directory answers.
#pragma once

#include "gateway/group_writer.h"
#include "gateway/spool/spool.h"

namespace freezeframe::gateway {

class PassedNames {
 public:
  using Writers = std::map<GroupId, GroupWriter>;

  PassedNames(Context& context, const Writers& writers) : context_(context), writers_(writers) {}

  // The directory has given or confirmed the present catalogue.
  void on_answer() { answered_at_ = context_.now.steady; }

  // The context has a new catalogue, in place of one of that `settings_version`.
  void on_catalog(std::uint64_t before);

  // Call it once their sensors are taken on.
  void on_remains(const Spool::Remains& remains);

  // Call it in each turn, before any judging.
  void review();

  bool refuses_any() const { return !refused_.empty(); }
  const std::string* refusal_of(SensorId sensor) const;

 private:
  struct Doubt {
    Instant from;
    Instant to;
    Uptime found_at;
  };

  // Calls `visit` for each change since that version by which a sensor lost a name to another.
  void for_each_loss(std::uint64_t since,
                     const std::function<void(const LabelChange&)>& visit) const;
  Instant unsure_from() const;
  const GroupWriter* writer_with(SensorId sensor) const;
  void heed(const NameChanges& shown);
  void doubt(SensorId sensor, Instant from);
  void renew_doubts();

  Context& context_;
  const Writers& writers_;
  Uptime answered_at_ = long_ago;
  Instant remains_from_ = end_of_time;
  std::uint64_t version_asked_for_ = 0;
  Uptime behind_since_ = never;  // A group has shown later labels than the catalogue has.
  std::map<SensorId, std::string> refused_;
  std::map<SensorId, Doubt> doubts_;  // While records from before they were found may wait.
};

}  // namespace freezeframe::gateway
