// Reads pictures, and assembles each while its parts arrive.
#pragma once

#include "reader/frames.h"
#include "reader/gatherer.h"

namespace freezeframe::reads {

class LastPicture;

// Any thread may call it. A picture may outlive it.
class Pictures {
 public:
  using Done = std::function<void(Result<std::shared_ptr<const Records>>)>;

  explicit Pictures(Gatherer& gatherer);

  // `gathered`, if given, is called when the last part is in and only assembly remains.
  void read(PictureQuery query, const ReadTerms& terms, Done done,
            std::function<void()> gathered = {});

  Frames& frames() { return *frames_; }
  LastPicture& last() { return *last_; }

 private:
  class Assembly;
  class Update;

  void read_whole(PictureQuery query, const ReadTerms& terms, Done done,
                  std::function<void()> gathered);

  Gatherer& gatherer_;
  std::shared_ptr<Frames> frames_;
  std::shared_ptr<LastPicture> last_;
};

}  // namespace freezeframe::reads
