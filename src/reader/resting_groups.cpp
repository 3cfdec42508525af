#include "reader/resting_groups.h"

#include <algorithm>

#include "base/check.h"
#include "base/codec.h"

namespace freezeframe::reads {
namespace {

// Past this it starts afresh. A part of the reference load has about 30 kB.
constexpr std::size_t kept_bytes_max = 64 << 20;

// Null unless it is a picture whose answer only a later record could change.
const PictureQuery* plain_picture(const Question& question) {
  const auto* picture = std::get_if<PictureQuery>(&question.query);
  const bool is_plain = picture != nullptr && !picture->revision && !picture->after &&
                        picture->doubted.empty() && !picture->lists_arrivals;
  return is_plain ? picture : nullptr;
}

Instant start_of(const PictureQuery& query) {
  return std::min(query.at, query.since.value_or(query.at));
}

Bytes key_of(const Question& question) {
  PictureQuery query = std::get<PictureQuery>(question.query);
  query.at = {};
  if (query.since) query.since = Instant();
  Bytes key;
  codec::Writer out(key);
  out.put(question.group);
  out.put(question.life);
  out.put(query);
  return key;
}

// The first and the last of one sensor's moves.
struct Moves {
  Instant first = end_of_time;
  Instant last = beginning_of_time;

  void add(Instant after) { *this = {std::min(first, after), std::max(last, after)}; }
};

}  // namespace

void RestingGroups::set(std::map<GroupId, std::uint64_t> groups) {
  if (groups != groups_) forget();
  groups_ = std::move(groups);
}

void RestingGroups::forget() {
  kept_.clear();
  bytes_ = 0;
}

std::vector<std::size_t> RestingGroups::recall(Parts& parts) const {
  std::vector<std::size_t> places;
  for (std::size_t place = 0; !kept_.empty() && place < parts.size(); ++place) {
    const Question& question = parts[place].question;
    const PictureQuery* picture = plain_picture(question);
    if (picture == nullptr || !groups_.contains(question.group)) continue;
    const auto kept = kept_.find(key_of(question));
    if (kept == kept_.end() || start_of(*picture) < kept->second.from) continue;
    parts[place].answer = kept->second.answer;
    places.push_back(place);
  }
  if (places.size() == parts.size()) places.clear();
  return places;
}

// Whether the group has no record of the part's sensors past `from`, up to the picture's instant.
bool RestingGroups::stands(const Part& part, Instant from, const Parts& parts,
                           const HomeOf& home_of) const {
  const GroupId group = part.question.group;
  const Selection& selection = *selection_of(part.question.query);
  std::map<SensorId, Moves> left;
  for (const MovedSensor& move : part.answer.content.moves) {
    if (std::max(move.after, move.last) > from) return false;
    left[move.sensor].add(move.after);
  }
  std::set<SensorId> visitors;
  for (const Part& other : parts) {
    for (const MovedSensor& move : other.answer.content.moves) {
      if (move.group != group ||
          (selection && !std::ranges::binary_search(*selection, move.sensor)))
        continue;
      const auto away = left.find(move.sensor);
      if (away == left.end() || away->second.last <= move.after) return false;
      if (move.after < away->second.first) visitors.insert(move.sensor);
    }
  }
  if (!selection) return left.size() - visitors.size() == groups_.at(group);
  return std::ranges::all_of(*selection, [&](SensorId sensor) {
    return left.contains(sensor) || home_of(sensor).value_or(group) != group;
  });
}

void RestingGroups::keep(const Part& part, Instant from) {
  const auto* picture = std::get_if<PictureAnswer>(&part.answer.content.body);
  if (picture == nullptr) return;
  if (bytes_ > kept_bytes_max) forget();
  Bytes key = key_of(part.question);
  bytes_ += sizeof(Kept) + key.size() + picture->records.size() +
            part.answer.content.moves.size() * sizeof(MovedSensor);
  // Its bytes may be a slice of a collector's whole share, which must not be kept with them.
  Answer answer = part.answer;
  std::get<PictureAnswer>(answer.content.body).records = SharedBytes(picture->records.span());
  kept_.insert_or_assign(std::move(key), Kept{from, std::move(answer)});
}

// After any change of labels the groups are asked once more, since only they can show that the
// directory has lost one of their own.
bool RestingGroups::confirm(const Parts& parts, std::span<const std::size_t> recalled,
                            std::uint64_t labels_version, const HomeOf& home_of) {
  const auto is_recalled = [&](std::size_t place) {
    return std::ranges::binary_search(recalled, place);
  };
  if (std::exchange(labels_version_, labels_version) != labels_version) forget();
  if (!recalled.empty() && kept_.empty()) return false;
  for (std::size_t place = 0; !groups_.empty() && place < parts.size(); ++place) {
    const Part& part = parts[place];
    const PictureQuery* picture = plain_picture(part.question);
    const bool holds = picture != nullptr && groups_.contains(part.question.group) &&
                       stands(part, start_of(*picture), parts, home_of);
    if (!holds && is_recalled(place)) {
      RARE_PATH("read: a sensor has moved into a resting group");
      forget();
      return false;
    }
    if (is_recalled(place)) RARE_PATH("read: a resting group is not asked");
    if (holds && !is_recalled(place)) keep(part, start_of(*picture));
  }
  return true;
}

}  // namespace freezeframe::reads
