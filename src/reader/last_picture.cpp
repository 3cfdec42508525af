#include "reader/last_picture.h"

#include "base/codec.h"
#include "base/latest_rows.h"
#include "base/sensor_search.h"

namespace freezeframe::reads {
namespace {

// Of a sample of its rows. About half of all will change within as long again.
Duration median_age(const Records& picture, Instant at) {
  std::array<Instant, 63> stamps{};
  for (std::size_t nth = 0; nth < stamps.size(); ++nth)
    stamps[nth] = picture.stamp[nth * picture.size() / stamps.size()];
  std::ranges::nth_element(stamps, stamps.begin() + stamps.size() / 2);
  return at - stamps[stamps.size() / 2];
}

std::shared_ptr<Records> copy_of(const Records& picture, Frames& frames) {
  std::shared_ptr<Records> copy = frames.borrow(nullptr);
  *copy = picture;
  return copy;
}

// Rows of new sensors, or with new layouts, would move the others. They go to `unplaced`.
void overwrite(Records& picture, const Records& changes, Records& unplaced) {
  std::vector<std::uint32_t> layouts;
  layouts.reserve(changes.layouts.size());
  for (const Layout& layout : changes.layouts) layouts.push_back(picture.intern(layout));
  std::vector<std::pair<std::uint32_t, std::uint32_t>> moves;
  moves.reserve(changes.size());
  for (std::size_t row = 0, place = 0; row < changes.size(); ++row) {
    const SensorId sensor = changes.sensor[row];
    const std::size_t likely = row > 0 ? place + raw(sensor) - raw(changes.sensor[row - 1]) : 0;
    place = place_of(picture.sensor, sensor, likely);
    const bool known = place < picture.size() && picture.sensor[place] == sensor;
    if (!known || picture.layout[place] != layouts[changes.layout[row]]) {
      unplaced.push_back(changes[row]);
    } else if (changes.stamp[row] > picture.stamp[place] ||
               changes.rank(row) > picture.rank(place)) {
      moves.emplace_back(row, place);
    }
  }
  // A column at a time, so that the waits for memory overlap.
  for_each_changing_column([&](auto column) {
    for (const auto& [row, place] : moves) (picture.*column)[place] = (changes.*column)[row];
  });
  for (const auto& [row, place] : moves)
    std::ranges::copy(changes.values_of(row), picture.values.data() + picture.offset[place]);
}

}  // namespace

Bytes LastPicture::form_of(const PictureQuery& query, const ReadTerms& terms) {
  Bytes form;
  codec::Writer writer(form);
  writer.put(query.channels);
  writer.put(query.omissions);
  writer.put(terms.classes);
  return form;
}

Bytes LastPicture::form_of(const Parts& parts) {
  Bytes form;
  codec::Writer writer(form);
  for (const Part& part : parts) {
    writer.put(part.question.group);
    writer.put(part.question.life);
    writer.put(std::get<PictureQuery>(part.question.query).omissions);
    writer.put(std::get<PictureQuery>(part.question.query).sensors);
  }
  return form;
}

bool LastPicture::is_worth_keeping(const Records& records, Instant at) const {
  return records.size() >= rows_min && median_age(records, at) >= age_min;
}

void LastPicture::keep(Kept picture) {
  KeptPtr other = std::make_shared<const Kept>(std::move(picture));
  const std::lock_guard lock(mutex_);
  const bool was_overtaken = kept_ && kept_->asked == other->asked && kept_->at > other->at &&
                             kept_->at - other->at <= median_age(*kept_->records, kept_->at);
  if (!was_overtaken) kept_.swap(other);
}

void LastPicture::forget() {
  const std::lock_guard lock(mutex_);
  kept_.reset();
  copied_.reset();
  copy_.reset();
}

LastPicture::KeptPtr LastPicture::base_for(const PictureQuery& query, const ReadTerms& terms) {
  const std::lock_guard lock(mutex_);
  const bool suits = kept_ && kept_->at <= query.at &&
                     query.at - kept_->at <= median_age(*kept_->records, kept_->at) &&
                     kept_->asked == form_of(query, terms);
  return suits ? kept_ : nullptr;
}

void LastPicture::copy_ahead(Frames& frames) {
  std::unique_lock lock(mutex_);
  KeptPtr original = kept_;
  if (!original || original == copied_) return;
  lock.unlock();
  std::shared_ptr<Records> copy = copy_of(*original->records, frames);
  lock.lock();
  if (original != kept_) return;
  copied_.swap(original);
  copy_.swap(copy);
}

std::shared_ptr<const Records> LastPicture::update(const Kept& base, Instant at,
                                                   std::span<const Records> changes,
                                                   Frames& frames) {
  std::shared_ptr<Records> picture;
  {
    // Any picture between the two instants will do to start from.
    const std::lock_guard lock(mutex_);
    if (copied_ && copied_->at >= base.at && copied_->at <= at && copied_->asked == base.asked &&
        copied_->planned == base.planned) {
      picture = std::move(copy_);
      copied_.reset();
    }
  }
  if (!picture) picture = copy_of(*base.records, frames);
  Records unplaced;
  for (const Records& part : changes) overwrite(*picture, part, unplaced);
  if (unplaced.empty()) return picture;
  const std::size_t sorted = picture->size();
  picture->append(unplaced, 0, unplaced.size());
  std::shared_ptr<Records> merged = frames.borrow(nullptr);
  merged->clear();
  merged->append(*picture, latest_rows(*picture, sorted));
  return merged;
}

}  // namespace freezeframe::reads
