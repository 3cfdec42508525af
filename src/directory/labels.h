// When a change to a sensor's name, tags or rate takes effect.
//
// Every read of a sensor asks its home group, which gives the version of the last change that it
// has been told of. Once a config of that group has the version, every answer past its bound does
// too. So the directory then fixes the change after that bound, and a reader that hears of a
// version waits for a catalogue in which it is fixed. No answer that was given can change.
// The bound is that of the first such config, so a directory that has lost the entry which fixed a
// change gives it the same instant again.
#pragma once

#include "directory/edit.h"
#include "directory/health.h"

namespace freezeframe::directory {

// Marks those of `edits` that change labels, and adds the edit that tells their groups.
Result<> announce_labels(const Catalog& catalog, Edits& edits, Instant now, bool dates_classes);

// Whether it registers a name which the last sensor to bear it has yet to give up.
bool awaits_a_name(const Catalog& catalog, const Change& change);

// Refuses a registration that goes by names which have changed since its `names_version`.
Result<> check_names_stand(const Dataset& dataset, const RegisterSensors& change);

// Gives each new sensor of `edits` the instant up to which its name was another's, if it was.
Result<> date_reused_names(const Dataset& dataset, Edits& edits);

// The edit that fixes the oldest changes which this verified replica has been told of, if any wait.
std::optional<Edit> fix_labels(const Dataset& dataset, GroupId group, const ReplicaStatus& replica,
                               const std::map<GroupId, const Config*>& stand_ins = {});

// A read of one class may not ask a sensor's home group. So if the dataset has classes, their
// anchors hear of each change too, and `fix_labels` needs the committed config of each class that
// the sensor was ever in. The readers of any other class do not wait for the change.
std::vector<GroupId> class_anchors(const Dataset& dataset);

// Nor may a picture ask a home group that was removed, so all the sensor's other groups hear of the
// change too. These are the groups whose configs `fix_labels` may need, for either reason.
std::vector<GroupId> possible_stand_ins(const Dataset& dataset);

// The edits that let pictures do without a removed group, once it has no sensor and every change
// has its instant. Every later writer of the directory must know of the rule above.
Edits let_rest(const Dataset& dataset, Group group);

// The groups that must hear of those changes of labels which concern several classes. The readers
// of each such class would wait for all of these, so the edits are made only while all are at work.
// So must the group be of a sensor whose former name is given away, which tells its writer.
std::set<GroupId> groups_tied_by(const Catalog& catalog, const Edits& edits);

// For applying those edits. The first comes before the sensor changes.
void note_change(Dataset& dataset, SensorId sensor, const LabelTiming& timing);
void note_lost_change_of_class(Dataset& dataset, SensorId sensor, Instant after);
void note_fixed(Dataset& dataset, const LabelsKnown& known);
void note_reused_name(Dataset& dataset, SensorId sensor, Instant after);
std::string name_until_reused(const std::string& name, SensorId sensor);

}  // namespace freezeframe::directory
