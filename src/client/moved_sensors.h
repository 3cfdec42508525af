// Where sensors really are. The catalogue only says where they are to be.
#pragma once

#include <map>

#include "freezeframe/reader.h"

namespace freezeframe {

namespace reads {
class DatasetReads;
class DerivedReads;
}  // namespace reads

struct ReaderInside {
  static reads::DatasetReads& of(Reader& reader);
  static reads::DerivedReads& derived_of(Reader& reader);
};

// The group of each sensor that had been moved by that instant.
Result<std::map<SensorId, GroupId>> moved_sensors(Reader& reader, Instant at,
                                                  const ReadOptions& options);

}  // namespace freezeframe
