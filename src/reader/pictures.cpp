#include "reader/pictures.h"

#include <atomic>

#include "base/check.h"
#include "base/fail.h"
#include "reader/last_picture.h"

namespace freezeframe::reads {
namespace {

// Tables being filled at once. When a stall leaves more reads than that in flight, the rest keep
// their parts encoded until the end.
constexpr std::size_t early_frames_max = 32;
constexpr std::size_t few_in_flight = 3;

// Parts of more bytes than this take a tenth of a millisecond to put together.
constexpr std::size_t quick_bytes_max = 128 << 10;

std::size_t bytes_in(const Parts& parts) {
  std::size_t bytes = 0;
  for (const Part& part : parts) {
    const auto* picture = std::get_if<PictureAnswer>(&part.answer.content.body);
    bytes += picture != nullptr ? picture->records.size() : 0;
  }
  return bytes;
}

// One that names a replica is a check of that replica.
bool is_of_a_series(const PictureQuery& query, const ReadTerms& terms) {
  return !query.sensors && !query.last_only && !query.revision && !terms.replica &&
         !terms.frontier_only && query.at > beginning_of_time && query.at < end_of_time;
}

}  // namespace

class Pictures::Assembly final : public Receiver, public std::enable_shared_from_this<Assembly> {
 public:
  Assembly(Dispatcher& dispatcher, std::shared_ptr<Frames> frames, bool full, Done done,
           std::function<void()> gathered)
      : dispatcher_(dispatcher),
        frames_(std::move(frames)),
        full_(full),
        done_(std::move(done)),
        gathered_(std::move(gathered)) {
    ++frames_->in_flight;
  }

  ~Assembly() override {
    --frames_->in_flight;
    frames_->filling_early -= early_ ? 1 : 0;
  }

  void offer_to(std::shared_ptr<LastPicture> last, Instant at, Bytes asked) {
    last_ = std::move(last);
    kept_ = {at, std::move(asked)};
  }

  void begin(const Parts& parts) override {
    guess(parts);
    first_part_ = std::make_unique<std::once_flag>();
  }

  Result<> take(std::size_t part, const Answer& answer) override {
    if (!guess_) return {};
    std::call_once(*first_part_, [this] {
      // Finding new memory here overlaps the wait for the other parts, but delays other pictures.
      const bool would_delay = frames_->in_flight > few_in_flight && frames_->exhausted();
      if (would_delay || (!early_ && frames_->filling_early >= early_frames_max)) return;
      frames_->filling_early += std::exchange(early_, true) ? 0 : 1;
      picture_ = frames_->borrow(guess_);
    });
    return picture_ ? place(part, answer) : Result<>();
  }

  void finish(Result<Parts> parts) override {
    if (!parts && last_) last_->forget();
    if (!parts) return done_(fail(std::move(parts.error())));
    if (gathered_) gathered_();
    if (all_placed() || bytes_in(*parts) <= quick_bytes_max) return give(*parts);
    // The Asker that is furthest behind finishes every picture, and this would keep it behind.
    dispatcher_.offload(
        [self = shared_from_this(), parts = std::move(*parts)] { self->give(parts); });
  }

 private:
  void give(const Parts& parts) {
    Result<std::shared_ptr<const Records>> picture = assemble(parts);
    if (picture && last_ && last_->is_worth_keeping(**picture, kept_.at)) {
      last_->keep({kept_.at, std::move(kept_.asked), LastPicture::form_of(parts), *picture});
    }
    done_(std::move(picture));
  }

  void guess(const Parts& parts) {
    const ShapePtr last = full_ ? frames_->shape() : nullptr;
    guess_ = last && last->parts() == parts.size() ? last : nullptr;
    placed_.assign(parts.size(), 0);
    picture_.reset();
  }

  bool all_placed() const { return std::ranges::count(placed_, 0) == 0; }

  Result<> place(std::size_t part, const Answer& answer) {
    thread_local Records decoded;
    TRY(decode_picture(answer, decoded));
    if (guess_->fits(part, decoded)) {
      guess_->place(part, decoded, *picture_);
      placed_[part] = 1;
    }
    return {};
  }

  Result<std::shared_ptr<const Records>> assemble(const Parts& parts) {
    // Another picture may have found the new shape meanwhile.
    if (!all_placed() && full_ && guess_ != frames_->shape()) guess(parts);
    if (guess_ && TRY(guessed_right(parts))) return std::move(picture_);
    if (guess_) RARE_PATH("read: a picture of a new shape");

    std::vector<Records> decoded(parts.size());
    for (std::size_t part = 0; part < parts.size(); ++part) {
      TRY(decode_picture(parts[part].answer, decoded[part]));
    }
    const auto shape = std::make_shared<const PictureShape>(decoded);
    picture_.reset();
    if (full_) {
      frames_->set_shape(shape);
      picture_ = frames_->borrow(shape);
    } else {
      picture_ = std::make_shared<Records>();
      shape->prepare(*picture_);
    }
    for (std::size_t part = 0; part < parts.size(); ++part) {
      shape->place(part, decoded[part], *picture_);
    }
    return std::move(picture_);
  }

  Result<bool> guessed_right(const Parts& parts) {
    if (!picture_) {
      picture_ = frames_->borrow(guess_);
      for (std::size_t part = 0; part < parts.size(); ++part) TRY(place(part, parts[part].answer));
    }
    if (!all_placed()) return false;
    thread_local Records decoded;
    for (std::size_t part = 0; part < parts.size(); ++part) {
      if (!guess_->has_outdated(part)) continue;
      TRY(decode_picture(parts[part].answer, decoded));
      if (!guess_->still_outdated(part, decoded, *picture_)) return false;
    }
    return true;
  }

  Dispatcher& dispatcher_;
  std::shared_ptr<Frames> frames_;
  bool full_;  // Selections differ from read to read, so they have no shape to guess.
  Done done_;
  std::function<void()> gathered_;

  std::shared_ptr<LastPicture> last_;
  LastPicture::Kept kept_;

  ShapePtr guess_;
  std::unique_ptr<std::once_flag> first_part_;
  bool early_ = false;
  std::shared_ptr<Records> picture_;
  std::vector<std::uint8_t> placed_;  // Not bits, since parts arrive side by side.
};

// Receives the records stamped since an earlier picture.
class Pictures::Update final : public Receiver, public std::enable_shared_from_this<Update> {
 public:
  struct Request {
    PictureQuery query;
    ReadTerms terms;
    Done done;
    std::function<void()> gathered;
  };

  Update(Pictures& pictures, LastPicture::KeptPtr base, Request request)
      : pictures_(pictures), base_(std::move(base)), request_(std::move(request)) {}

  void finish(Result<Parts> parts) override {
    auto& [query, terms, done, gathered] = request_;
    if (!parts) {
      // The outage may end in a forced recovery, which can take records back.
      pictures_.last_->forget();
      if (parts.error().code != ErrorCode::lost) return done(fail(std::move(parts.error())));
      // It may be only the earlier picture's instant that is lost.
      return pictures_.read_whole(std::move(query), terms, std::move(done), std::move(gathered));
    }
    if (LastPicture::form_of(*parts) != base_->planned) {
      RARE_PATH("read: the last picture was of other groups");
      return pictures_.read_whole(std::move(query), terms, std::move(done), std::move(gathered));
    }
    RARE_PATH("read: a picture from its changes");
    if (gathered) gathered();
    pictures_.gatherer_.dispatcher().offload(
        [self = shared_from_this(), parts = std::move(*parts)] { self->give(parts); });
  }

 private:
  void give(const Parts& parts) {
    std::vector<Records> changes(parts.size());
    for (std::size_t part = 0; part < parts.size(); ++part) {
      if (const Result<> decoded = decode_picture(parts[part].answer, changes[part]); !decoded)
        return request_.done(fail(decoded.error()));
    }
    LastPicture& last = *pictures_.last_;
    const Instant at = request_.query.at;
    auto picture = last.update(*base_, at, changes, *pictures_.frames_);
    last.keep({at, base_->asked, base_->planned, picture});
    base_.reset();
    request_.done(std::move(picture));
    last.copy_ahead(*pictures_.frames_);
  }

  Pictures pictures_;  // A copy, which shares the original's state.
  LastPicture::KeptPtr base_;
  Request request_;
};

Pictures::Pictures(Gatherer& gatherer)
    : gatherer_(gatherer),
      frames_(std::make_shared<Frames>()),
      last_(std::make_shared<LastPicture>()) {}

void Pictures::read(PictureQuery query, const ReadTerms& terms, Done done,
                    std::function<void()> gathered) {
  LastPicture::KeptPtr base =
      is_of_a_series(query, terms) ? last_->base_for(query, terms) : nullptr;
  if (!base) return read_whole(std::move(query), terms, std::move(done), std::move(gathered));
  PictureQuery changes = query;
  changes.since = base->at;
  Update::Request request{std::move(query), terms, std::move(done), std::move(gathered)};
  gatherer_.gather(std::move(changes), terms,
                   std::make_shared<Update>(*this, std::move(base), std::move(request)));
}

void Pictures::read_whole(PictureQuery query, const ReadTerms& terms, Done done,
                          std::function<void()> gathered) {
  auto assembly = std::make_shared<Assembly>(gatherer_.dispatcher(), frames_, !query.sensors,
                                             std::move(done), std::move(gathered));
  if (is_of_a_series(query, terms))
    assembly->offer_to(last_, query.at, LastPicture::form_of(query, terms));
  gatherer_.gather(std::move(query), terms, std::move(assembly));
}

}  // namespace freezeframe::reads
